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
    build_site_drill,
    can_sound_siren,
    execute_order,
    validate_epicenter,
)
from quakemesh.cli.network.options import Directory, IsConfirmed
from quakemesh.errors import InputError
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.explanations import NOTICE_ID
from quakemesh.protocol.orders import ORDER_AGE_S_MAX

GatewayUrls = Annotated[
    list[str] | None,
    typer.Option("--gateway", help="A gateway's URL. Default: gateway_urls in network.toml."),
]
Timeout = Annotated[
    float, typer.Option("--timeout", min=1, max=ORDER_AGE_S_MAX, help="Seconds to wait for the alert.")
]
Texts = Annotated[
    list[str],
    typer.Argument(metavar="LANGUAGE=TEXT...", help='Such as en="It was thunder." es="Fue un trueno."'),
]

_DEFAULT_TIMEOUT_S = 15.0


def start_drill(
    latitude: Annotated[float | None, typer.Option(min=-90, max=90, help="Of the epicenter.")] = None,
    longitude: Annotated[float | None, typer.Option(min=-180, max=180, help="Of the epicenter.")] = None,
    magnitude: Annotated[float, typer.Option(min=0, max=10)] = 6.0,
    depth_km: Annotated[float, typer.Option(min=0, max=700)] = 10.0,
    site_ids: Annotated[
        list[str] | None, typer.Option("--site", help="Sound only the sirens of this site. Can be repeated.")
    ] = None,
    gateway_urls: GatewayUrls = None,
    timeout_s: Timeout = _DEFAULT_TIMEOUT_S,
    is_confirmed: IsConfirmed = False,
    directory: Directory = Path(),
) -> None:
    """Send an alert that is labelled as a drill, to everyone or to the sirens of some sites."""
    network = Network(directory)
    roster = network.read_roster()
    if site_ids and latitude is None and longitude is None:
        drill = build_site_drill(roster, site_ids, depth_km, magnitude)
        question = f"Sound a drill on the sirens of {', '.join(drill.site_ids)}?"
    elif not site_ids and latitude is not None and longitude is not None:
        drill = build_drill(latitude, longitude, depth_km, magnitude)
        assert drill.solution is not None
        validate_epicenter(roster, drill.solution)
        if not can_sound_siren(roster, drill.solution):
            print("At this magnitude and distance, no siren with the default threshold will sound.")
        question = f"Send a magnitude {magnitude:.1f} drill to every siren and subscriber?"
    else:
        raise InputError("expected either --latitude and --longitude, or --site")
    if not is_confirmed:
        typer.confirm(question, abort=True)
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
    texts: Texts,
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
    kind = "notice" if explanation.is_notice else "explanation"
    print(f"{len(urls) - len(errors)} of {len(urls)} gateways accepted the {kind}.")
    if errors:
        sys.exit("quakemesh: " + "; ".join(f"{url}: {error}" for url, error in errors.items()))


def send_notice(
    texts: Texts,
    gateway_urls: GatewayUrls = None,
    is_confirmed: IsConfirmed = False,
    directory: Directory = Path(),
) -> None:
    """Tell all residents something without a sound, such as the time of a drill."""
    explain_event(NOTICE_ID, texts, gateway_urls, is_confirmed, directory)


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
