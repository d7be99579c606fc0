"""The wording of warnings. Notifications and CAP use the language files of the resident's page."""

import functools
import json
from importlib import resources
from typing import NamedTuple

from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.ground_motion import predict_shaking

PAGE_DIRECTORY = resources.files("quakemesh.web") / "resident"

_SIGNED_INTENSITY_MARGIN = 1.0
"""As on the page: the area is an upper estimate, and has observed shaking that the source cannot explain."""


class Wording(NamedTuple):
    title: str
    instruction: str
    description: str

    @property
    def body(self) -> str:
        return f"{self.instruction} {self.description}".strip()


@functools.cache
def load_locales() -> dict[str, dict[str, str]]:
    """Return the texts of each language, by language code."""
    paths = sorted((PAGE_DIRECTORY / "locales").iterdir(), key=lambda path: path.name)
    return {path.name.removesuffix(".json"): json.loads(path.read_bytes()) for path in paths}


def validate_language(language: str) -> None:
    if language not in load_locales():
        raise ValueError(f"language: expected one of {', '.join(load_locales())}")


def describe_test_alarm(language: str) -> Wording:
    texts = load_locales()[language]
    return Wording(texts["test_title"], "", texts["test_detail"])


def describe_alert(alert: Alert, language: str, position: tuple[float, float] | None = None) -> Wording:
    """Describe the shaking at `position`, or at the epicenter if there is none."""
    texts, solution = load_locales()[language], alert.solution
    if alert.status == "cancelled":
        title = texts["drill_cancelled_title" if alert.drill else "cancelled_title"]
        return Wording(title, "", texts["cancelled_detail"])
    point = position or (solution.latitude, solution.longitude)
    signed_intensity = float(compute_area_intensity(alert.get_alarm_area(), *point))
    intensity = max(predict_shaking(solution, *point).intensity, signed_intensity - _SIGNED_INTENSITY_MARGIN)
    template = f"{texts['shaking_here' if position else 'shaking_at_epicenter']} {texts['magnitude']}"
    description = template.format(
        level=texts[f"intensity_{round(intensity)}"], magnitude=f"{solution.magnitude:.1f}"
    )
    return Wording(texts["drill_title" if alert.drill else "alarm_title"], f"{texts['action']}.", description)
