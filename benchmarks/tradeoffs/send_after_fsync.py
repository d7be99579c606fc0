"""The `quakemesh` command, with nodes that send a pick only after it is durable."""

import runpy

from quakemesh.mesh import mesh_node
from quakemesh.mesh.reporter import Reporter
from quakemesh.node import runtime


class DeferringReporter(Reporter):
    """Holds the reports of a pick, amplitude updates included, until `release_pick`."""

    def __init__(self, context, routes):
        super().__init__(context, routes)
        self._held_reports = {}

    def report_trigger(self, trigger, sequence):
        self._held_reports[sequence] = []
        return super().report_trigger(trigger, sequence)

    def release_pick(self, sequence):
        for report, needs_ack in self._held_reports.pop(sequence, ()):
            super()._send_report(report, needs_ack)

    def _send_report(self, report, needs_ack):
        if report.pick.sequence in self._held_reports:
            self._held_reports[report.pick.sequence].append((report, needs_ack))
        else:
            super()._send_report(report, needs_ack)


class DeferringRuntime(runtime.NodeRuntime):
    def attach_endpoint(self, endpoint, siren_history):
        super().attach_endpoint(endpoint, siren_history)
        self.recorder._on_pick_saved = self._send_saved_pick

    def _send_saved_pick(self, pick):
        self._observer.on_pick_saved(pick)
        node = self.endpoint.node
        node._begin_input(self.endpoint.read_clock())
        node._reporter.release_pick(pick.sequence)
        self.endpoint.execute_effects(node._finish_input())


if __name__ == "__main__":
    # `simulate` forks its nodes, so they inherit the replaced classes.
    mesh_node.Reporter, runtime.NodeRuntime = DeferringReporter, DeferringRuntime
    runpy.run_module("quakemesh", run_name="__main__")
