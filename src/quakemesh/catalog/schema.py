"""The catalog's tables. Every change here needs a revision in `migrations/versions`."""

from typing import Any

import sqlalchemy as sa

metadata = sa.MetaData()


def _build_pick_columns() -> list[sa.Column[Any]]:
    names = ("node_index", "sequence", "arrival_time_ms", "peak_amplitude_um_s2", "quality_percent")
    return [
        # Write transactions are serialized, so `pick_id` increases in commit order and paging skips nothing.
        sa.Column("pick_id", sa.BigInteger().with_variant(sa.Integer, "sqlite"), primary_key=True),
        *(sa.Column(name, sa.BigInteger, nullable=False) for name in names),
        sa.Column("signature", sa.LargeBinary, nullable=False),
        sa.Column("received_time_ms", sa.BigInteger, nullable=False),
        # Null until the pick's node has uploaded them. See `quakemesh.protocol.upload_measurements`.
        sa.Column("measurements", sa.LargeBinary),
    ]


picks = sa.Table(
    "picks",
    metadata,
    *_build_pick_columns(),
    sa.Index("picks_key", "node_index", "sequence", unique=True),
    sqlite_autoincrement=True,
)

# Which blocks of consecutive `pick_id` hold picks of each interval of arrival time. See `pick_blocks.py`.
pick_blocks = sa.Table(
    "pick_blocks",
    metadata,
    sa.Column("interval_index", sa.BigInteger, primary_key=True),
    sa.Column("block_index", sa.BigInteger, primary_key=True),
    sqlite_with_rowid=False,
)

# Validly signed picks whose node and sequence already belong to a different pick.
conflicting_picks = sa.Table(
    "conflicting_picks",
    metadata,
    *_build_pick_columns(),
    sa.Index("conflicting_picks_key", "node_index", "sequence", "signature", unique=True),
    sqlite_autoincrement=True,
)

# The keys of picks that were moved to archive files, so that a repeated upload is still recognized.
archived_picks = sa.Table(
    "archived_picks",
    metadata,
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("sequence", sa.BigInteger, primary_key=True),
    sa.Column("fingerprint", sa.LargeBinary, nullable=False),
    sqlite_with_rowid=False,
)

# When the first pick of each archive file was received.
archived_batches = sa.Table(
    "archived_batches",
    metadata,
    sa.Column("received_time_ms", sa.BigInteger, primary_key=True, autoincrement=False),
)

# The archive files that lack their final name. `is_committed` is set together with the deletion of the picks.
pending_archive_files = sa.Table(
    "pending_archive_files",
    metadata,
    sa.Column("name", sa.Text, primary_key=True),
    sa.Column("directory", sa.LargeBinary, nullable=False),
    sa.Column("is_committed", sa.Boolean, nullable=False),
)

nodes = sa.Table(
    "nodes",
    metadata,
    sa.Column("node_index", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("upload_count", sa.BigInteger, nullable=False),
    sa.Column("entry_id", sa.BigInteger),
    sa.Column("contact_time_ms", sa.BigInteger, nullable=False),
    sa.Column("health", sa.LargeBinary, nullable=False),
    sa.Column("fault_time_ms", sa.BigInteger, nullable=False, server_default="0"),
    sa.Column("warnings_start_time_ms", sa.BigInteger),
    sa.Column("first_boot_time_ms", sa.BigInteger),
)

# When each node first received a live alert of a quake, and under which of its IDs.
received_warnings = sa.Table(
    "received_warnings",
    metadata,
    sa.Column("event_id", sa.Text, primary_key=True),
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("time_ms", sa.BigInteger, nullable=False),
    sqlite_with_rowid=False,
)

siren_receipts = sa.Table(
    "siren_receipts",
    metadata,
    sa.Column("event_id", sa.Text, primary_key=True),
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("outcome", sa.Text, primary_key=True),
    sa.Column("time_ms", sa.BigInteger, nullable=False),
    sqlite_with_rowid=False,
)

resident_receipts = sa.Table(
    "resident_receipts",
    metadata,
    sa.Column("event_id", sa.Text, primary_key=True),
    sa.Column("receipt_id", sa.Text, primary_key=True),
    sa.Column("receipt", sa.LargeBinary, nullable=False),
    sqlite_with_rowid=False,
)

# The past intervals in which a node may have been off, or its sensor faulty.
sensing_gaps = sa.Table(
    "sensing_gaps",
    metadata,
    sa.Column("end_time_ms", sa.BigInteger, primary_key=True),
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("start_time_ms", sa.BigInteger, nullable=False),
    sa.Column("is_certain", sa.Boolean, nullable=False, server_default=sa.true()),
)

# The intervals in which a node reported a fault that falsifies its peaks. An open one ends at 2**62.
sensor_faults = sa.Table(
    "sensor_faults",
    metadata,
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("start_time_ms", sa.BigInteger, primary_key=True),
    sa.Column("end_time_ms", sa.BigInteger, nullable=False),
)

# At most one row: the latest interval for which the database has no uploads, as after a restart or a restore.
catalog_outage = sa.Table(
    "catalog_outage",
    metadata,
    sa.Column("end_time_ms", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("start_time_ms", sa.BigInteger, nullable=False),
)

# At most one row: when the latest complete backup began.
backups = sa.Table(
    "backups", metadata, sa.Column("time_ms", sa.BigInteger, primary_key=True, autoincrement=False)
)

epoch_changes = sa.Table(
    "epoch_changes",
    metadata,
    sa.Column("number", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("change", sa.LargeBinary, primary_key=True),
)

certificates = sa.Table(
    "certificates",
    metadata,
    sa.Column("event_id", sa.Text, primary_key=True),
    sa.Column("version", sa.BigInteger, primary_key=True),
    sa.Column("certificate", sa.LargeBinary, nullable=False),
)

# The roster of each event's time, for a replay of that event.
rosters = sa.Table(
    "rosters",
    metadata,
    sa.Column("version", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("data", sa.LargeBinary, nullable=False),
)

event_rosters = sa.Table(
    "event_rosters",
    metadata,
    sa.Column("event_id", sa.Text, primary_key=True),
    sa.Column("version", sa.BigInteger, nullable=False),
)

liveness_snapshots = sa.Table(
    "liveness_snapshots",
    metadata,
    sa.Column("time_ms", sa.BigInteger, primary_key=True),
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("snapshot", sa.LargeBinary, nullable=False),
)

# The current state of each event ID. The columns after `state` are copies of its fields, for filtering.
events = sa.Table(
    "events",
    metadata,
    sa.Column("event_id", sa.Text, primary_key=True),
    sa.Column("state", sa.LargeBinary, nullable=False),
    sa.Column("status", sa.Text, nullable=False),
    sa.Column("drill", sa.Boolean, nullable=False),
    *(
        sa.Column(name, sa.Double, nullable=False)
        for name in ("origin_time", "latitude", "longitude", "depth_km", "magnitude", "updated_time")
    ),
    sa.Index("events_origin_time", "origin_time"),
)

# Every known event ID, including those seen only as a link, with the ID that represents its quake.
event_ids = sa.Table(
    "event_ids",
    metadata,
    sa.Column("event_id", sa.Text, primary_key=True),
    sa.Column("surviving_id", sa.Text, nullable=False),
    sa.Index("event_ids_surviving_id", "surviving_id"),
)

event_picks = sa.Table(
    "event_picks",
    metadata,
    sa.Column("pick_id", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("event_id", sa.Text, nullable=False),
    sa.Index("event_picks_event_id", "event_id"),
)

# The intervals of arrival time that have gained picks or certificates since they were last reviewed.
review_windows = sa.Table(
    "review_windows",
    metadata,
    sa.Column("window_index", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("changed_time", sa.Double, nullable=False),
)

# The highest `pick_id` that existed when the stored review of each window read its picks.
reviewed_windows = sa.Table(
    "reviewed_windows",
    metadata,
    sa.Column("window_index", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("last_pick_id", sa.BigInteger, nullable=False),
)

push_subscriptions = sa.Table(
    "push_subscriptions",
    metadata,
    sa.Column("id", sa.Text, primary_key=True),
    sa.Column("data", sa.Text, nullable=False),
)

push_changes = sa.Table(
    "push_changes",
    metadata,
    sa.Column("sequence", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("token", sa.Text, nullable=False),
    sa.Column("subscription_id", sa.Text, nullable=False),
)

operators = sa.Table(
    "operators",
    metadata,
    sa.Column("name", sa.Text, primary_key=True),
    sa.Column("token_digest", sa.LargeBinary, nullable=False),
)

operator_actions = sa.Table(
    "operator_actions",
    metadata,
    sa.Column("time", sa.Double, nullable=False),
    sa.Column("operator", sa.Text, nullable=False),
    sa.Column("action", sa.Text, nullable=False),
    sa.Index("operator_actions_time", "time"),
)

rejected_clusters = sa.Table(
    "rejected_clusters",
    metadata,
    *(sa.Column(name, sa.Double, nullable=False) for name in ("time", "latitude", "longitude", "radius_km")),
    sa.Column("site_count", sa.BigInteger, nullable=False),
    sa.Column("reason", sa.Text, nullable=False),
    sa.Index("rejected_clusters_time", "time"),
)

# See `roster_archive.py`.
roster_deltas = sa.Table(
    "roster_deltas",
    metadata,
    sa.Column("version", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("start_time", sa.Double, nullable=False),
    sa.Column("delta", sa.LargeBinary, nullable=False),
)

# The versions that `station_history` and `revocations` cover.
roster_versions = sa.Table(
    "roster_versions", metadata, sa.Column("version", sa.BigInteger, primary_key=True, autoincrement=False)
)

# Each member's station in the first version that has the member, and in each version that changed it.
station_history = sa.Table(
    "station_history",
    metadata,
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("roster_version", sa.BigInteger, primary_key=True),
    *(sa.Column(name, sa.Double, nullable=False) for name in ("latitude", "longitude", "elevation_m")),
    sa.Column("site_index", sa.BigInteger, nullable=False),
)

# When the catalog learned of each revocation, and how much the revoked key has uploaded since.
revocations = sa.Table(
    "revocations",
    metadata,
    sa.Column("node_index", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("time_ms", sa.BigInteger, nullable=False),
    sa.Column("byte_count", sa.BigInteger, nullable=False),
)

# `trust_version` is `CommitteeRecords.trust_version` at the last attempt to verify the record.
unverified_records = sa.Table(
    "unverified_records",
    metadata,
    sa.Column("digest", sa.LargeBinary, primary_key=True),
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("kind", sa.Text, nullable=False),
    sa.Column("record", sa.LargeBinary, nullable=False),
    sa.Column("reason", sa.Text, nullable=False),
    sa.Column("received_time_ms", sa.BigInteger, nullable=False),
    sa.Column("trust_version", sa.BigInteger, nullable=False),
    sa.Index("unverified_records_retry", "kind", "trust_version"),
)

# What the recent quakes say about a station. A row applies only while the node has this position.
station_findings = sa.Table(
    "station_findings",
    metadata,
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("check", sa.Text, primary_key=True),
    sa.Column("latitude", sa.Double, nullable=False),
    sa.Column("longitude", sa.Double, nullable=False),
    sa.Column("description", sa.Text, nullable=False),
)

# At most one row: the release that the nodes should run.
rollout = sa.Table(
    "rollout",
    metadata,
    sa.Column("release", sa.Text, primary_key=True),
    sa.Column("is_paused", sa.Boolean, nullable=False),
)

# The releases that every node must leave, whatever rollout has followed.
withdrawn_releases = sa.Table("withdrawn_releases", metadata, sa.Column("release", sa.Text, primary_key=True))

# The nodes that have had a lease in that rollout, each with its last one.
rollout_nodes = sa.Table(
    "rollout_nodes",
    metadata,
    sa.Column("node_index", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("state", sa.Text, nullable=False),
    sa.Column("lease_id", sa.BigInteger, nullable=False),
    sa.Column("lease_time", sa.Double, nullable=False),
    sa.Column("failure", sa.Text),
    sa.Index("rollout_nodes_state", "state"),
)

# Each associator's merged `PeakReport` of each event.
peak_reports = sa.Table(
    "peak_reports",
    metadata,
    sa.Column("event_id", sa.Text, primary_key=True),
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("report", sa.LargeBinary, nullable=False),
)

# `segments` is null once the samples have been deleted for space.
recordings = sa.Table(
    "recordings",
    metadata,
    sa.Column("node_index", sa.BigInteger, primary_key=True),
    sa.Column("event_id", sa.Text, primary_key=True),
    sa.Column("start_time", sa.Double, nullable=False),
    sa.Column("end_time", sa.Double, nullable=False),
    sa.Column("peak_acceleration", sa.Double),
    sa.Column("segments", sa.LargeBinary),
    *(sa.Column(name, sa.Double) for name in ("interval_peak", "interval_start_time", "interval_end_time")),
    sa.Index("recordings_event_id", "event_id"),
    sa.Index("recordings_end_time", "end_time"),
)
