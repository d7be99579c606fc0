#!/bin/sh
# Usage: first-boot.sh NODE_DIRECTORY BOOT_DIRECTORY...
# Enrolls the node from quakemesh-join.toml, sets up its chip, and starts it. Every step can be repeated, and
# the file is erased last, so the next boot completes a run that a power cut has interrupted.
set -eu
node_directory=$1
shift
copy_file=$RUNTIME_DIRECTORY/quakemesh-join.toml # systemd creates this directory in memory, and deletes it.

# The node's user may be unable to read the boot partition.
enroll_node() {
    install -m 600 -o "$(stat -c %u "$node_directory")" "$1" "$copy_file" && quakemesh enroll --file "$copy_file"
}

has_sensor() {
    grep -Eqs '^[[:space:]]*\[?[[:space:]]*sensor[[:space:]]*[].=]' "$node_directory/node.toml"
}

# A node without a sensor still relays alerts, so a failure here does not keep it from starting.
set_up_sensor() {
    ! has_sensor || return 0
    ! command -v raspi-config >/dev/null || { raspi-config nonint do_i2c 0 && udevadm settle; } || true
    quakemesh sensor setup || has_sensor || echo "No sensor is set up. The node tries again at its next boot."
}

# For a host without a screen. An unchanged log is not rewritten, because a failed run repeats every minute.
write_log() {
    echo "$2"
    [ "$(cat "$1" 2>/dev/null)" = "$2" ] || { printf '%s\n' "$2" >"$1" && sync "$1"; } || true
}

# A file that a power cut leaves half overwritten must not have a name from which the node enrolls.
erase_files() {
    for used_file in "$1"/quakemesh-join*.toml*; do
        [ ! -f "$used_file" ] || mv "$used_file" "$(mktemp "$1/quakemesh-join.used.XXXXXX")"
    done
    sync
    shred_used_files "$1"
}

shred_used_files() {
    for used_file in "$1"/quakemesh-join.used.*; do
        [ ! -f "$used_file" ] || shred --zero --remove "$used_file"
    done
}

for boot_directory; do
    shred_used_files "$boot_directory"
    log_file=$boot_directory/quakemesh-join.log
    failures=""
    # A browser may name the file "quakemesh-join (1).toml", or append ".txt".
    for file in "$boot_directory"/quakemesh-join*.toml*; do
        [ -f "$file" ] || continue
        if ! output=$(enroll_node "$file" 2>&1); then
            failures=$(printf '%s\n' "$failures" "Cannot enroll with $file:" "$output")
            continue
        fi
        output=$(echo "$output" | grep '^Enrolled' && set_up_sensor 2>&1)
        systemctl --quiet enable quakemesh-node
        systemctl --no-block restart quakemesh-node
        write_log "$log_file" "$output"
        sync
        erase_files "$boot_directory" # Also those of earlier links.
        exit 0
    done
    if [ -n "$failures" ]; then
        write_log "$log_file" "Not enrolled. The node tries again every minute.$failures"
        exit 1
    fi
    if [ -f "$log_file" ] && [ -f "$node_directory/node.toml" ] && ! has_sensor; then
        write_log "$log_file" "$(grep '^Enrolled' "$log_file" || true; set_up_sensor 2>&1)"
        ! has_sensor || systemctl --no-block try-restart quakemesh-node
    fi
done
