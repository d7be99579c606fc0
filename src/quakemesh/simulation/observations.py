"""Converts the product's picks and certificates to the records that the checker reads."""

from collections.abc import Callable

from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.picks import Pick
from quakemesh.simulation.checker.history import AlertRecord, PickRecord


def convert_pick(pick: Pick, get_node_id: Callable[[int], str]) -> PickRecord:
    return PickRecord(
        get_node_id(pick.node_index), pick.sequence, pick.arrival_time, pick.peak_amplitude, pick.quality
    )


def convert_certificate(certificate: Certificate, get_node_id: Callable[[int], str]) -> AlertRecord:
    alert, solution = certificate.alert, certificate.alert.solution
    return AlertRecord(
        alert.event_id,
        alert.version,
        alert.status,
        solution.origin_time,
        solution.latitude,
        solution.longitude,
        solution.depth_km,
        solution.magnitude,
        tuple(convert_pick(pick, get_node_id) for pick in alert.evidence),
        tuple(get_node_id(member) for member in certificate.epoch.members),
        alert.linked_event_ids,
        alert.merged_into,
        alert.drill,
        certificate.epoch.emergency,
        alert.get_alarm_area(),
    )
