from quakemesh.node.fault_timer import FaultTimer


def test_fault_has_an_age_only_after_the_sensor_has_passed_its_checks():
    timer = FaultTimer()
    steps = [
        ([], False),
        (["scale"], True),
        (["tilt"], True),
        (["noise"], True),
        ([], False),
        (["noise"], True),
        ([], True),
    ]
    ages_s = [timer.update_age_s(*step, 10.0 * index) for index, step in enumerate(steps)]
    assert ages_s == [None, None, None, 0, 10, 20, None]
