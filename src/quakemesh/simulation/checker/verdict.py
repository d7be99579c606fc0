"""The result of one check."""

from collections.abc import Iterable, Mapping

import msgspec

_LISTED_VIOLATION_COUNT_MAX = 10


class Violation(msgspec.Struct, frozen=True):
    """`kind` is a stable identifier, such as `late_alert`."""

    kind: str
    message: str


class Verdict(msgspec.Struct):
    """`checked_count` is the number of cases judged: 0 means that the run did not exercise the promise.

    `violation_counts` counts all violations by kind, and `violations` lists the first few of each kind.
    """

    passed: bool = True
    checked_count: int = 0
    violation_counts: dict[str, int] = msgspec.field(default_factory=dict)
    violations: list[Violation] = msgspec.field(default_factory=list)

    def add_violation(self, kind: str, message: str) -> None:
        self.passed = False
        self.violation_counts[kind] = self.violation_counts.get(kind, 0) + 1
        if self.violation_counts[kind] <= _LISTED_VIOLATION_COUNT_MAX:
            self.violations.append(Violation(kind, message))


def require_coverage(verdicts: Mapping[str, Verdict], names: Iterable[str]) -> None:
    """Fail each of the verdicts `names` that checked nothing, because its run was meant to exercise it."""
    for name in names:
        if not verdicts[name].checked_count:
            verdicts[name].add_violation("nothing_checked", f"the run did not exercise the verdict {name}")
