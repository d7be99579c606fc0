"""No state that an earlier quake, a cancellation or an exception leaves in an associator hides a quake."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.mesh.roles import district_view
from quakemesh.mesh.roles.aggregator import SIGNED_PICK_COUNT_MAX
from quakemesh.mesh.roles.associator import Associator
from quakemesh.protocol.messages import Summary
from quakemesh.protocol.observations import pack_observation
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import Observation, Trigger
from quakemesh.simulation import synthetic_world
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.scenario import OfflineFault, QuakeSpec
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import PickerOutput, compute_picker_outputs
from support.mesh.harness import FIRST_P_S, ScriptedCluster

RECORD_TIME_PERIOD_S = 65.536


@pytest.fixture
def build_pilot(monkeypatch):
    city = generate_city_in_area(12, 60.0, 1)
    monkeypatch.setattr(synthetic_world, "generate_city", lambda *_: city)
    return lambda **options: ScriptedCluster(node_count=12, **options)


def schedule_picks(cluster, nodes, delay_s=0.0):
    for node in nodes:
        outputs = [
            PickerOutput(emitted_s + delay_s, replace(value, arrival_time=value.arrival_time + delay_s))
            for emitted_s, value in compute_picker_outputs(cluster.plan, node)
        ]
        cluster.schedule_picker_outputs(node, outputs)


def list_warning_times_s(cluster):
    times_s = {}
    for receipt in cluster.list_receipts(cluster.gateways[0]):
        times_s.setdefault(receipt.warning_id, receipt.received_time - START_TIME)
    return list(times_s.values())


@pytest.mark.parametrize("period_count", [1, 2, 28])
def test_picks_whose_packed_time_has_wrapped_do_not_hide_a_later_quake(build_pilot, period_count):
    interval_s = period_count * RECORD_TIME_PERIOD_S + 4
    cluster = build_pilot(duration_s=FIRST_P_S + interval_s + 5)
    sensorless_node, aggregator = cluster.nodes[-1], cluster.list_holders("aggregator")[0]
    cluster.disable_sensors([sensorless_node])
    cluster.add_fault(OfflineFault(at_s=FIRST_P_S + interval_s - 2, duration_s=7), [aggregator])
    for delay_s in (0.0, interval_s):
        schedule_picks(cluster, cluster.nodes[:-1], delay_s)

    cluster.run_until(FIRST_P_S + interval_s + 5)

    assert list_warning_times_s(cluster) == pytest.approx([FIRST_P_S + 1, FIRST_P_S + interval_s + 1], abs=1)


@pytest.mark.parametrize("interval_s", [4.0, 6.0])
def test_main_shock_after_the_cancellation_of_its_foreshock_warns(build_pilot, interval_s):
    station = build_pilot().history.stations[0]
    foreshock = QuakeSpec(FIRST_P_S, 4.8, station.latitude + 0.3, station.longitude, 25.0)
    main_shock = replace(foreshock, first_p_s=FIRST_P_S + interval_s, magnitude=6.5)
    cluster = build_pilot(duration_s=40, quakes=(foreshock, main_shock))
    schedule_picks(cluster, cluster.nodes)
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.run_until(FIRST_P_S + 3)

    cluster.cancel_event(event_id)
    cluster.run_until(40)

    assert list(cluster.get_statuses(cluster.gateways[0]).values()) == ["cancelled", "active"]
    assert list_warning_times_s(cluster)[1] < main_shock.first_p_s + 2.5


@pytest.mark.parametrize("cause", ["state", "input"])
def test_associator_detects_the_quake_after_an_exception_in_its_detector(monkeypatch, build_pilot, cause):
    """Each replica's detector fails for good at one pick: the first detector only, or any that gets it."""
    cluster, failed_detectors = build_pilot(), []
    add_observation, evaluate = Detector.add_observation, Detector.evaluate

    def add_harmful_observation(detector, observation):
        is_harmful = 0 < observation.arrival_time - START_TIME < FIRST_P_S - 1
        if is_harmful and (cause == "input" or len(failed_detectors) < 3):
            failed_detectors.append(detector)
        add_observation(detector, observation)

    def evaluate_or_fail(detector, now):
        if detector in failed_detectors:
            raise ZeroDivisionError
        return evaluate(detector, now)

    monkeypatch.setattr(Detector, "add_observation", add_harmful_observation)
    monkeypatch.setattr(Detector, "evaluate", evaluate_or_fail)
    cluster.schedule_picker_outputs(0, [PickerOutput(FIRST_P_S - 2, Trigger(FIRST_P_S - 2.1, 0.02, 0.5))])
    schedule_picks(cluster, cluster.nodes)

    while cluster.network.now < FIRST_P_S + 2:
        try:
            cluster.run_until(FIRST_P_S + 2)
        except ZeroDivisionError:
            for host in cluster.hosts:
                cluster.schedule_call(cluster.network.now, host.apply_input, MeshNode.run_timers)

    assert failed_detectors
    assert cluster.get_warning_counts() == {1}


def get_district_view(cluster):
    cluster.run_until(5)
    roles = cluster.get_node(cluster.list_holders("associator")[0])._roles
    return next(role for role in roles if isinstance(role, Associator))._view


@pytest.mark.parametrize(
    ("summary_delay_s", "elapsed_s", "clock_step_s"),
    [(25, 25, 0), (0, 1, 50)],
    ids=["delayed summary", "clock step"],
)
def test_stored_record_does_not_become_fresh_again(build_pilot, summary_delay_s, elapsed_s, clock_step_s):
    cluster = build_pilot()
    view = get_district_view(cluster)
    cell_view, clock = view._get_view(0), view._clock
    sent_time = clock.wall - summary_delay_s
    record = pack_observation(Observation(cell_view.members.item(0), sent_time - 20, 0.1, 0.9))
    for sender in cell_view.route.default_replicas:
        cell_view.add_summary(sender, Summary(round(sent_time * 1000), record, (), ()))

    clock._intervals, clock._peers_offset_s = {}, None
    clock.advance(Instant(clock.monotonic + elapsed_s, clock.wall + elapsed_s + clock_step_s))

    assert cell_view.collect_changes()[0] == {}


def test_outside_cells_of_an_earlier_fragment_do_not_exclude_those_of_a_later_one(monkeypatch):
    monkeypatch.setattr(district_view, "_OUTSIDE_CELL_COUNT_MAX", 1)
    cluster = ScriptedCluster(node_count=400, district_size_max=100)
    view, topology = get_district_view(cluster), cluster.roster.topology
    clock, outside_cells = view._clock, set(range(len(topology.cell_members))) - set(view._covered_cells)

    for cell in sorted(outside_cells)[:2]:
        clock.advance(Instant(clock.monotonic + 3600, clock.wall + 3600))
        view.add_summary(topology.cell_members[cell].item(0), Summary(clock.wall_ms, b"", (), ()))

        assert view._views.keys() & outside_cells == {cell}


def test_one_restarted_aggregator_does_not_turn_sensorless_nodes_into_silent_observers(build_pilot):
    view = get_district_view(build_pilot())
    cell_view = view._get_view(0)
    replicas = cell_view.route.default_replicas
    sensorless_nodes = tuple(sorted(set(cell_view.members.tolist()) - set(replicas)))

    for informed_count, expected_nodes in ((2, sensorless_nodes), (1, ())):
        for index, sender in enumerate(replicas):
            offline_nodes = sensorless_nodes if index < informed_count else ()
            cell_view.add_summary(sender, Summary(view._clock.wall_ms, b"", (), offline_nodes))
        cell_view.collect_changes()

        assert cell_view.offline_nodes == set(expected_nodes)


@pytest.mark.parametrize("is_fragment", [False, True])
def test_repeated_picks_of_earlier_quakes_do_not_displace_the_evidence_of_the_latest(
    build_pilot, is_fragment
):
    view = get_district_view(build_pilot())
    cell_view, now_ms = view._get_view(0), view._clock.wall_ms
    nodes, sender = cell_view.members.tolist(), cell_view.route.default_replicas[0]
    view._member.is_network_small, live_count = not is_fragment, len(nodes) // (1 + is_fragment)
    nodes, offline_nodes = nodes[:live_count], tuple(nodes[live_count:])
    latest, *earlier = (
        [Pick(node, index, now_ms - 9000 * index, 0, 0, b"") for node in nodes] for index in range(3)
    )

    for picks in (latest, *earlier):
        records = [pack_observation(pick.to_observation()) for pick in picks]
        for start in range(0, len(picks), SIGNED_PICK_COUNT_MAX):
            summary = Summary(
                now_ms, b"".join(records), tuple(picks[start:][:SIGNED_PICK_COUNT_MAX]), offline_nodes
            )
            view.add_summary(sender, summary)

    observations = [pick.to_observation() for pick in latest]
    assert list(view.find_signed_picks(observations)) == observations
