"""`quakemesh simulate`."""

import math
import secrets
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace
from rich.console import Console

from quakemesh.cli.check import exit_with_report
from quakemesh.errors import InputError
from quakemesh.simulation.cluster.addresses import DEFAULT_BASE_PORT
from quakemesh.simulation.cluster.host import DEFAULT_SETTLE_S, HostOptions
from quakemesh.simulation.cluster.run_files import check_run
from quakemesh.simulation.cluster.runner import run_host
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import DURATION_S_MAX, HOME_LINKS, list_built_in_scenarios, load_scenario

_HOSTS_PANEL = "Several hosts"


class Layout(StrEnum):
    CITYWIDE = "citywide"
    DISTRICT = "district"


def _reject_nan(value: float | None) -> float | None:
    if value is not None and math.isnan(value):
        raise typer.BadParameter("expected a number")
    return value


ScenarioArgument = Annotated[
    str, typer.Argument(help=f"A TOML file, or one of: {', '.join(list_built_in_scenarios())}.")
]
NodeCountOption = Annotated[int, typer.Option("--nodes", min=1, max=100_000, help="Number of sensor nodes.")]
OutputDirectoryOption = Annotated[
    Path | None, typer.Option("--output", help="Directory of the run files. Default: runs/SCENARIO-SEED.")
]
DurationOption = Annotated[
    float | None,
    typer.Option(
        "--duration",
        min=1,
        max=DURATION_S_MAX,
        callback=_reject_nan,
        help="Replaces the scenario's length, in seconds.",
    ),
]
SubscriberCountOption = Annotated[
    int, typer.Option("--subscribers", min=0, max=5_000_000, help="Number of connected subscribers.")
]
SiteDelayOption = Annotated[
    float,
    typer.Option(
        "--site-delay",
        min=0,
        max=2,
        callback=_reject_nan,
        help="Standard deviation of site delays, in seconds.",
    ),
]
HomeLinksOption = Annotated[
    bool, typer.Option("--home-links", help="Replaces the scenario's links with slow ones behind NAT.")
]
BlockOption = Annotated[
    int | None, typer.Option(min=10, max=1000, help="Sample block length. Default: sized to the cores.")
]
SettleOption = Annotated[
    int, typer.Option("--settle", min=0, help="Seconds allowed for uploads and merges at the end.")
]
DataDirectoryOption = Annotated[
    Path | None, typer.Option("--data", help="Keeps the members' disks here instead of deleting them.")
]
HostsOption = Annotated[
    str, typer.Option(help="Comma-separated names of all hosts.", rich_help_panel=_HOSTS_PANEL)
]
HostIndexOption = Annotated[
    int, typer.Option(min=0, help="This host's index in --hosts.", rich_help_panel=_HOSTS_PANEL)
]
StartTimeOption = Annotated[
    int | None,
    typer.Option(help="Unix time of second 0, equal on all hosts.", rich_help_panel=_HOSTS_PANEL),
]
FanoutHostCountOption = Annotated[
    int,
    typer.Option(
        "--fanout-hosts",
        min=0,
        help="Gives the last N of --hosts to the subscribers, and the N before them to their gateways.",
        rich_help_panel=_HOSTS_PANEL,
    ),
]
BasePortOption = Annotated[
    int, typer.Option(min=1, max=65535, help="First port on each host.", rich_help_panel=_HOSTS_PANEL)
]


def simulate_scenario(
    scenario: ScenarioArgument,
    node_count: NodeCountOption = 100,
    layout: Annotated[Layout, typer.Option(help="Over 1,400 km², or at 27 nodes per km².")] = Layout.CITYWIDE,
    seed: Annotated[int | None, typer.Option(min=0, max=2**63 - 1, help="Random by default.")] = None,
    output_directory: OutputDirectoryOption = None,
    duration_s: DurationOption = None,
    subscriber_count: SubscriberCountOption = 4,
    site_delay_s: SiteDelayOption = 0.0,
    has_home_links: HomeLinksOption = False,
    block_ms: BlockOption = None,
    nodes_per_process: Annotated[int, typer.Option(min=1, max=1000, help="Lets nodes share a process.")] = 1,
    settle_s: SettleOption = DEFAULT_SETTLE_S,
    data_directory: DataDirectoryOption = None,
    hosts: HostsOption = "",
    host_index: HostIndexOption = 0,
    start_time: StartTimeOption = None,
    fanout_host_count: FanoutHostCountOption = 0,
    base_port: BasePortOption = DEFAULT_BASE_PORT,
) -> None:
    """Run a scenario on real processes in real time, and check the five promises."""
    host_names = tuple(hosts.replace(",", " ").split())
    if host_names and (start_time is None or seed is None or data_directory is None):
        raise InputError("--hosts requires --start-time, --seed and --data")
    loaded = load_scenario(scenario, duration_s)
    if has_home_links:
        loaded = replace(loaded, links=HOME_LINKS)
    seed = secrets.randbelow(1_000_000) if seed is None else seed
    options = HostOptions(
        output_directory=output_directory or Path("runs") / f"{Path(scenario).stem}-{seed}",
        data_directory=data_directory,
        hosts=host_names,
        host_index=host_index,
        base_port=base_port,
        start_time=start_time,
        nodes_per_process=nodes_per_process,
        block_s=None if block_ms is None else round(block_ms / 1000, 2),
        settle_s=settle_s,
    )
    if host_index >= options.host_count:
        raise InputError(f"--host-index is {host_index}; expected 0 to {options.host_count - 1}")
    if 2 * fanout_host_count >= options.host_count:
        raise InputError(f"--fanout-hosts {fanout_host_count} needs over {2 * fanout_host_count} --hosts")
    plan = Plan(
        RunSettings(loaded, node_count, layout.value, seed, site_delay_s, subscriber_count, fanout_host_count)
    )
    typer.echo(f"Scenario {scenario}: {plan.node_count} nodes, seed {seed}", err=True)
    failures = run_host(plan, options, Console(stderr=True))
    if options.host_count == 1:
        exit_with_report(
            check_run([options.output_directory], options.output_directory), options.output_directory
        )
    typer.echo("\n".join([*failures[:10], "Pass the output directories of all hosts to `quakemesh check`."]))
    raise typer.Exit(1 if failures else 0)


def register_commands(app: typer.Typer) -> None:
    app.command("simulate")(simulate_scenario)
