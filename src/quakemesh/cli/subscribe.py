"""`quakemesh subscribe`."""

import contextlib
import json
import logging
from pathlib import Path
from typing import Annotated

import typer

from quakemesh.errors import InputError
from quakemesh.formats.timestamps import format_time
from quakemesh.gateway.client import subscribe
from quakemesh.protocol.explanations import Explanation
from quakemesh.service import run_service
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

_logger = logging.getLogger(__name__)


def register_commands(app: typer.Typer) -> None:
    app.command("subscribe")(print_alerts)


def print_alerts(
    urls: Annotated[list[str], typer.Argument(metavar="URL...", help="Gateways, all held at once.")],
    network_key: Annotated[
        str | None,
        typer.Option(help="The network's public key in hexadecimal. Default: pin it on first use."),
    ] = None,
    position: Annotated[
        tuple[float, float] | None,
        typer.Option(metavar="LATITUDE LONGITUDE", help="Decides `alarm`. Sent rounded to about 5 km."),
    ] = None,
    alarm_intensity: Annotated[
        float, typer.Option(help="The Modified Mercalli intensity at --position that sounds.")
    ] = DEFAULT_ALARM_INTENSITY,
    count: Annotated[int | None, typer.Option(min=1, help="Exit after this many lines.")] = None,
    resumes_warnings: Annotated[
        bool, typer.Option("--resume", help="Also print the cancellations of warnings from before the start.")
    ] = False,
    state_file: Annotated[
        Path | None,
        typer.Option(
            help="Keeps what was printed across restarts. Default: under $XDG_STATE_HOME/quakemesh."
        ),
    ] = None,
    is_stateless: Annotated[
        bool, typer.Option("--no-state", help="Neither read nor write a state file.")
    ] = False,
) -> None:
    """Verify alerts and print them as JSON lines."""
    if state_file is not None and state_file.exists() and not state_file.is_file():
        raise InputError(f"--state-file {state_file}: expected a regular file; --no-state stores nothing")

    async def print_stream() -> None:
        line_count = 0
        alerts = subscribe(
            urls,
            network_key,
            position=position,
            alarm_intensity=alarm_intensity,
            on_explanation=_log_explanation,
            resumes_warnings=resumes_warnings,
            state_file=None if is_stateless else state_file or "default",
        )
        async with contextlib.aclosing(alerts):
            async for alert in alerts:
                receipt = {
                    "live": alert.is_live,
                    "alarm": alert.alarm,
                    "received_time": format_time(alert.received_time),
                }
                print(json.dumps(alert.record | receipt), flush=True)
                line_count += 1
                if line_count == count:
                    return

    run_service(print_stream())


def _log_explanation(explanation: Explanation) -> None:
    subject = "gives notice" if explanation.is_notice else f"explains event {explanation.event_id}"
    _logger.info("the operator %s: %s", subject, explanation.get_text("en"))
