"""The commands that start a drill and cancel an alert."""

import asyncio
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from quakemesh.administration.explanations import build_explanation, send_explanation
from quakemesh.administration.network import Network
from quakemesh.administration.order_submission import Order, UnconfirmedOrderError
from quakemesh.administration.orders import (
    build_cancellation,
    build_drill,
    can_sound_siren,
    execute_order,
    validate_epicenter,
)
from quakemesh.cli.network.options import Directory, IsConfirmed
from quakemesh.errors import InputError
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.orders import ORDER_AGE_S_MAX

GatewayUrls = Annotated[
    list[str] | None,
    typer.Option("--gateway", help="A gateway's URL. Default: gateway_urls in network.toml."),
]
Timeout = Annotated[
    float, typer.Option("--timeout", min=1, max=ORDER_AGE_S_MAX, help="Seconds to wait for the alert.")
]

_DEFAULT_TIMEOUT_S = 15.0


def start_drill(
    latitude: Annotated[float, typer.Option(min=-90, max=90, help="Of the epicenter.")],
    longitude: Annotated[float, typer.Option(min=-180, max=180, help="Of the epicenter.")],
    magnitude: Annotated[float, typer.Option(min=0, max=10)] = 6.0,
    depth_km: Annotated[float, typer.Option(min=0, max=700)] = 10.0,
    gateway_urls: GatewayUrls = None,
    timeout_s: Timeout = _DEFAULT_TIMEOUT_S,
    is_confirmed: IsConfirmed = False,
    directory: Directory = Path(),
) -> None:
    """Send every node and subscriber an alert that is labelled as a drill."""
    network = Network(directory)
    roster, drill = network.read_roster(), build_drill(latitude, longitude, depth_km, magnitude)
    solution = drill.solution
    assert solution is not None
    validate_epicenter(roster, solution)
    if not can_sound_siren(roster, solution):
        print("At this magnitude and distance, no siren with the default threshold will sound.")
    if not is_confirmed:
        typer.confirm(f"Send a magnitude {magnitude:.1f} drill to every siren and subscriber?", abort=True)
    alert = _run_order(network, drill, gateway_urls, timeout_s)
    print(f"Drill {alert.event_id} was signed, and delivered by a gateway.")


def cancel_event(
    event_id: Annotated[str, typer.Argument(help="As shown in the console.")],
    gateway_urls: GatewayUrls = None,
    timeout_s: Timeout = _DEFAULT_TIMEOUT_S,
    is_confirmed: IsConfirmed = False,
    directory: Directory = Path(),
) -> None:
    """Cancel a false alert or a drill."""
    network = Network(directory)
    if not is_confirmed:
        typer.confirm(f"Cancel event {event_id}? A cancellation cannot be undone.", abort=True)
    alert = _run_order(network, build_cancellation(event_id), gateway_urls, timeout_s)
    print(f"The cancellation of {alert.event_id} was signed, and delivered by a gateway.")


def explain_event(
    event_id: Annotated[str, typer.Argument(help="As shown in the console.")],
    texts: Annotated[
        list[str],
        typer.Argument(metavar="LANGUAGE=TEXT...", help='Such as en="It was thunder." es="Fue un trueno."'),
    ],
    gateway_urls: GatewayUrls = None,
    is_confirmed: IsConfirmed = False,
    directory: Directory = Path(),
) -> None:
    """Tell residents, without a sound, why an alarm was false."""
    network = Network(directory)
    explanation = build_explanation(event_id, dict(text.partition("=")[::2] for text in texts))
    urls = _select_gateways(network, gateway_urls)
    if not is_confirmed:
        typer.confirm(f"Show this to every resident, in {', '.join(explanation.texts)}?", abort=True)
    errors = send_explanation(network, explanation, urls)
    print(f"{len(urls) - len(errors)} of {len(urls)} gateways accepted the explanation.")
    if errors:
        sys.exit("quakemesh: " + "; ".join(f"{url}: {error}" for url, error in errors.items()))


def _select_gateways(network: Network, gateway_urls: list[str] | None) -> Sequence[str]:
    if urls := gateway_urls or network.settings.gateway_urls:
        return urls
    raise InputError("no gateway to send the order to: pass --gateway, or set gateway_urls in network.toml")


def _run_order(network: Network, order: Order, gateway_urls: list[str] | None, timeout_s: float) -> Alert:
    urls = _select_gateways(network, gateway_urls)
    try:
        result = asyncio.run(execute_order(network, order, urls, timeout_s))
    except UnconfirmedOrderError as error:
        sys.exit(f"quakemesh: {error}")
    if not result.can_warn:
        print(
            "The gateways report that the network cannot warn, so sirens may have missed this.",
            file=sys.stderr,
        )
    return result.alert
