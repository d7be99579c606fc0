#!/bin/sh
# Installs or upgrades quakemesh in /opt/quakemesh, with the users, directories and systemd units of one
# role and with chrony, and restarts the services that were running. PACKAGE is anything that pip accepts,
# and defaults to this checkout.
set -eu
umask 022

deploy_directory=$(cd "$(dirname "$0")" && pwd)
role=${1:-}
package=${2:-$deploy_directory/..}

case $role in
node | gateway) units=$role ;;
server) units="registrar catalog" ;;
*)
    echo "usage: sudo $0 node|gateway|server [PACKAGE]" >&2
    exit 2
    ;;
esac

if [ "$(id -u)" != 0 ]; then
    echo "$0 needs root: run it with sudo" >&2
    exit 2
fi

# create_account USER DIRECTORY MODE
create_account() {
    getent passwd "$1" >/dev/null ||
        useradd --system --user-group --home-dir "$2" --shell /usr/sbin/nologin "$1"
    install -d -o "$1" -g "$1" -m "$3" "$2"
}

# Detection compares arrival times, and most boards have no real-time clock. The package enables its service,
# and replaces systemd-timesyncd, which follows a single server.
if ! command -v chronyd >/dev/null; then
    { apt-get --quiet update && apt-get --quiet --yes install chrony; } >/dev/null ||
        echo "Could not install chrony. Install it, or make sure that another NTP client runs." >&2
fi

# The system's interpreter, because the services cannot read one in a home directory.
/usr/bin/python3 -m venv /opt/quakemesh
/opt/quakemesh/bin/pip install --quiet "$package"
# pip skips a wheel that has the installed version number, even if it is a later build.
/opt/quakemesh/bin/pip install --quiet --force-reinstall --no-deps "$package"
# The node runs this release until an unattended upgrade replaces the link.
ln -sfn /opt/quakemesh /opt/quakemesh/current
ln -sfn /opt/quakemesh /opt/quakemesh/previous
ln -sfn /opt/quakemesh /opt/quakemesh/fallback
install -m 755 -t /usr/local/bin "$deploy_directory/quakemesh"

if [ "$role" = server ]; then
    create_account quakemesh-network /var/lib/quakemesh-network 750
    create_account quakemesh-catalog /var/lib/quakemesh-network/catalog 700
    usermod --append --groups quakemesh-network quakemesh-catalog
else
    create_account "quakemesh-$role" "/var/lib/quakemesh-$role" 700
fi
if [ "$role" = node ]; then
    # The devices that a sensor script or a siren opens. Only some systems have these groups.
    for group in $(getent group dialout gpio i2c spi | cut -d: -f1); do
        usermod --append --groups "$group" quakemesh-node
    done
    install -D -m 644 -t /etc/udev/rules.d "$deploy_directory/60-quakemesh-relay.rules"
    install -m 644 -t /etc/systemd/system "$deploy_directory"/upgrade-quakemesh.*
    install -m 755 -t /opt/quakemesh "$deploy_directory/first-boot.sh"
    install -m 644 -t /etc/systemd/system "$deploy_directory/enroll-quakemesh.service"
    systemctl --quiet enable upgrade-quakemesh.timer enroll-quakemesh.service
fi

install -D -m 644 -t /etc/systemd/system/quakemesh-.service.d "$deploy_directory/quakemesh-.service.d/common.conf"
for unit in $units; do
    install -m 644 -t /etc/systemd/system "$deploy_directory/quakemesh-$unit.service"
done
# systemd is not running while a card image is prepared.
if [ -d /run/systemd/system ]; then
    systemctl daemon-reload
    systemctl try-restart 'quakemesh-*.service'
    [ "$role" != node ] || systemctl start upgrade-quakemesh.timer enroll-quakemesh.service
fi
echo "Installed the $role role. docs/deploy.md has the next steps."
