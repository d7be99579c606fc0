"""`python -m benchmarks NAME [ARGUMENTS]` runs one benchmark. Without a name, it lists them.

A benchmark is a module that defines a function `main` or a Typer `app`. Its name is its module path, and a
package's `command` module has the name of the package. The list comes from the source text, because some
modules import the optional dependency groups `benchmark` and `fitting`.
"""

import ast
import importlib
import re
import sys
from pathlib import Path

import typer

_DIRECTORY = Path(__file__).parent
_COMMAND = "python -m benchmarks"
_ENTRY_POINT_PATTERN = re.compile(r"^(def main\(|app = typer\.Typer\()", re.MULTILINE)


def find_benchmarks() -> dict[str, Path]:
    """Return the file of each benchmark by its name."""
    paths = (path for path in _DIRECTORY.rglob("*.py") if _ENTRY_POINT_PATTERN.search(path.read_text()))
    return dict(sorted((_get_module_name(path).removesuffix(".command"), path) for path in paths))


def _get_module_name(path: Path) -> str:
    return ".".join(path.relative_to(_DIRECTORY).with_suffix("").parts)


def print_benchmarks(paths: dict[str, Path]) -> None:
    print(f"Usage: {_COMMAND} NAME [--help | ARGUMENTS]\n")
    width = max(map(len, paths))
    for name, path in paths.items():
        print(f"{name:{width}}  {ast.get_docstring(ast.parse(path.read_text())).splitlines()[0]}")


def run_benchmark(name: str, path: Path, arguments: list[str]) -> None:
    module = importlib.import_module(f"benchmarks.{_get_module_name(path)}")
    if hasattr(module, "app"):
        app = module.app
    else:
        app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, rich_markup_mode=None)
        app.command(help="\n\n".join(filter(None, [module.__doc__, module.main.__doc__])))(module.main)
    app(arguments, prog_name=f"{_COMMAND} {name}")


def dispatch_command(arguments: list[str]) -> None:
    paths = find_benchmarks()
    if arguments in ([], ["--help"]):
        print_benchmarks(paths)
    elif arguments[0] in paths:
        run_benchmark(arguments[0], paths[arguments[0]], arguments[1:])
    else:
        sys.exit(f"No benchmark is named {arguments[0]!r}; `{_COMMAND}` lists them")


if __name__ == "__main__":
    dispatch_command(sys.argv[1:])
