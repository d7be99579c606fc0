"""Every benchmark is listed, and starts through the one command."""

import pytest

from benchmarks.__main__ import dispatch_command, find_benchmarks

OPTIONAL_MODULES = {"jax", "matplotlib", "optax", "pandas", "pyocto"}


def test_list_has_modules_and_packages_with_their_summaries(capsys):
    dispatch_command([])
    summaries = dict(line.split(maxsplit=1) for line in capsys.readouterr().out.splitlines() if line)
    assert summaries["virtual_campaign"].startswith("Runs random fault schedules")
    assert {"alarms", "detection.splitting"} <= summaries.keys()
    assert "detection.common" not in summaries


@pytest.mark.parametrize("name", find_benchmarks())
def test_benchmark_prints_its_usage(name, capsys):
    try:
        with pytest.raises(SystemExit, match=r"^0$"):
            dispatch_command([name, "--help"])
    except ModuleNotFoundError as error:
        if error.name not in OPTIONAL_MODULES:
            raise
        pytest.skip(f"{name} needs the optional package {error.name}")
    assert f"python -m benchmarks {name}" in capsys.readouterr().out


def test_unknown_name_is_refused():
    with pytest.raises(SystemExit, match="No benchmark is named 'absent'"):
        dispatch_command(["absent"])
