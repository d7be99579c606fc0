"""`quakemesh network`: the organizer's commands."""

from collections.abc import Callable

import typer

from quakemesh.cli.network import applications, coverage, detection, keys, members, orders, setup

_PANELS: dict[str, dict[str, Callable[..., None]]] = {
    "Set-up": {
        "coverage": coverage.preview_coverage,
        "create": setup.create_directory,
        "serve": setup.start_registrar,
        "publish": setup.publish_changes,
        "history": setup.print_history,
        "backup": keys.back_up_directory,
        "restore": keys.restore_directory,
        "rotate-key": keys.rotate_key,
    },
    "Members": {
        "import": members.import_members,
        "add-gateway": members.add_gateway,
        "invite": members.invite_members,
        "register": members.register_key,
        "list": members.list_members,
        "move": members.move_member,
        "set-address": members.set_address,
        "replace": members.replace_member,
        "revoke": members.revoke_members,
    },
    "Applications from the join page": {
        "applications": applications.list_applications,
        "approve": applications.approve_applications,
        "reject": applications.reject_applications,
        "erase": applications.erase_applications,
    },
    "Detection": {
        "mode": detection.select_mode,
        "quarantine": detection.quarantine_sites,
        "release": detection.release_sites,
        "settings": detection.print_settings,
        "apply-settings": detection.apply_settings,
    },
    "Alerts": {
        "drill": orders.start_drill,
        "cancel": orders.cancel_event,
        "explain": orders.explain_event,
        "notice": orders.send_notice,
    },
}


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Create a network and manage its members.")
    for panel, commands in _PANELS.items():
        for name, function in commands.items():
            group.command(name, rich_help_panel=panel)(function)
    app.add_typer(group, name="network")
