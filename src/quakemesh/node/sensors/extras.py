"""Imports of the large optional libraries, which a node loads only for the sensor that needs them."""

from importlib.util import find_spec

from quakemesh.errors import InputError


def require_extra(module_name: str, extra_name: str) -> None:
    if find_spec(module_name) is None:
        raise InputError(f"this sensor needs the {module_name} package: install quakemesh[{extra_name}]")
