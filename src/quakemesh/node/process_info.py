"""What Linux reports about the host's boot and the start of a process."""

from pathlib import Path


def read_boot_id() -> str | None:
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    except OSError:
        return None


def read_process_identity(process_id: int) -> str | None:
    """Return the host's boot ID and the start time of `process_id`, or None if that has exited."""
    boot_id, start_ticks = read_boot_id(), _read_start_ticks(process_id)
    return None if boot_id is None or start_ticks is None else f"{boot_id}/{start_ticks}"


def _read_start_ticks(process_id: int) -> int | None:
    try:
        fields = Path(f"/proc/{process_id}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return None
    state, start_ticks = fields[0], int(fields[19])  # Fields 3 and 22 in proc(5).
    return None if state == b"Z" else start_ticks
