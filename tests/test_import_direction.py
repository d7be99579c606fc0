"""Imports run one way: from the tests to the benchmarks, to their shared fixtures, to the package."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PACKAGE_LAYERS = [
    {"web", "http", "seismology"},
    {"formats"},
    {"protocol"},
    {"warning"},
    {"mesh"},
    {"member", "replay"},
    {"node", "upgrade", "catalog", "gateway"},
    {"administration"},
    {"simulation"},
    {"cli"},
]


@pytest.mark.parametrize(
    ("directory", "forbidden"),
    [("src", "support|benchmarks|tests"), ("support", "benchmarks|tests"), ("benchmarks", "tests")],
)
def test_no_module_imports_a_higher_layer(directory, forbidden):
    paths = list((ROOT / directory).rglob("*.py"))
    pattern = re.compile(rf"^\s*(from|import) ({forbidden})\b", re.MULTILINE)
    assert paths
    assert [path for path in paths if pattern.search(path.read_text())] == []


def test_each_package_imports_only_lower_layers():
    layers = {package: index for index, packages in enumerate(PACKAGE_LAYERS) for package in packages}
    assert layers.keys() == {path.parent.name for path in ROOT.glob("src/quakemesh/*/__init__.py")}
    pattern = re.compile(rf"^\s*(?:from|import) quakemesh\.({'|'.join(layers)})\b", re.MULTILINE)
    violations = [
        (path, imported)
        for package, layer in layers.items()
        for path in ROOT.glob(f"src/quakemesh/{package}/**/*.py")
        for imported in pattern.findall(path.read_text())
        if imported != package and layers[imported] >= layer
    ]
    assert violations == []
