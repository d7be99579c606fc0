"""Three stolen keys of a committee that has been replaced twice end no live warning."""

import pytest
from msgspec.structs import replace

from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.event_ids import build_event_id
from quakemesh.protocol.messages import Announcement, EpochUpdate, LinkAnnouncement, Role
from quakemesh.protocol.versions import compute_next_version
from support.mesh.harness import ScriptedCluster
from support.mesh.impostor import Impostor, Signers
from support.protocol.signing import sign_certificate, sign_epoch_change, sign_links

FORGERIES = ("batch", "merged", "cancelled", "expired", "cancelled duplicate")


class ReplacedCommittee(ScriptedCluster):
    def __init__(self):
        super().__init__(120, quakes=())
        self.keys, self.get_key = Signers(self), self.plan.derive_key
        members = tuple(node for node in self.ordinary_nodes if node not in self.keys.members)[:5]
        self.retired, previous, self.current = self.roster.initial_epoch, Epoch(1, members), Epoch(2, members)
        self.sender = Impostor(self, self.retired.members[0])
        self.receivers = [member for member in self.members if member != self.sender.member]
        self.run_until(5)
        pairs = ((self.retired, previous), (previous, self.current))
        self.send_message(
            EpochUpdate(tuple(sign_epoch_change(*pair, get_key=self.get_key) for pair in pairs))
        )

    def send_message(self, message):
        for _ in range(3):  # The links lose datagrams.
            self.sender.send_message(self.receivers, message)
        self.run_for(1)

    def announce_alert(self, alert, epoch):
        self.send_message(Announcement(Role.MEMBER, sign_certificate(alert, epoch, get_key=self.get_key)))

    def send_forgery(self, kind, alert):
        old_id = build_event_id(self.wall_time - 500, 0)
        if kind == "batch":
            options = {
                "issued_time": alert.expiry_time + 0.01,
                "epoch": self.retired,
                "get_key": self.get_key,
            }
            return self.send_message(LinkAnnouncement(sign_links((old_id, alert.event_id), **options)))
        status = {"expired": "active", "merged": "merged"}.get(kind, "cancelled")
        if kind == "cancelled duplicate":
            forgery = replace(alert, event_id=old_id)
        else:
            forgery = self.keys.forge_alert(alert.event_id, age_s=400)
        version = compute_next_version(alert.version, status, 1)
        merged_into = old_id if kind == "merged" else None
        self.announce_alert(
            replace(forgery, status=status, version=version, merged_into=merged_into), self.retired
        )

    def list_delivered_versions(self):
        return [
            [receipt.alert.version for receipt in self.list_receipts(member)] for member in self.receivers
        ]


@pytest.mark.parametrize("kind", FORGERIES)
def test_forgery_that_precedes_the_first_version_silences_nobody(kind):
    cluster = ReplacedCommittee()
    alert = cluster.keys.forge_alert(build_event_id(cluster.wall_time, 0))
    cluster.send_forgery(kind, alert)
    cluster.announce_alert(alert, cluster.current)
    assert cluster.list_delivered_versions() == len(cluster.receivers) * [[alert.version]]


@pytest.mark.parametrize("kind", FORGERIES)
def test_forgery_does_not_end_the_warning_of_a_long_rupture(kind):
    cluster = ReplacedCommittee()
    alert = cluster.keys.forge_alert(build_event_id(cluster.wall_time - 40, 0))
    alert = replace(alert, solution=replace(alert.solution, origin_time=cluster.wall_time - 45))
    cluster.announce_alert(alert, cluster.current)
    cluster.send_forgery(kind, alert)
    assert cluster.list_delivered_versions() == len(cluster.receivers) * [[alert.version]]


def test_genuine_duplicate_of_a_retired_epoch_is_linked_within_60_s():
    cluster = ReplacedCommittee()
    start_s, start_time = cluster.network.now, cluster.wall_time
    duplicate, alert = (cluster.keys.forge_alert(build_event_id(start_time, index)) for index in range(2))
    cluster.announce_alert(alert, cluster.current)
    # This holder stands for the members that got the duplicate before its epoch was retired.
    while cluster.network.now < start_s + 58:
        cluster.announce_alert(duplicate, cluster.retired)
    for member in cluster.receivers:
        assert any(receipt.alert.linked_event_ids for receipt in cluster.list_receipts(member))
