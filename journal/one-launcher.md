# One launcher

## Problem

Four programs started networks of real processes: the simulator, the operations campaign, the NAT pilot and the loopback
pilot of the tests. Each pilot had its own enrollment, configuration edits, wait for a socket, sample format and clean-up. Only
the campaign, through its PID namespace, ended its processes when it was killed itself. A service that exited at its start
showed as a timeout of one to three minutes.

## Decision

| File | Job |
|---|---|
| `support/processes.py` | Starts a process that ends with its parent, and kills its process group |
| `support/pilot/machine.py` | One service: start, wait until ready, pause, stop, log, metrics |
| `support/pilot/launcher.py` | The documented commands that create a network and enroll its members |

The three pilots extend `Launcher` with their addresses, sensors and faults.

The simulator keeps its own supervisor, and shares only `bind_to_parent`. It forks from a parent that has already imported
everything, packs many nodes into one process, and builds the roster without enrollment. The pilots exist to run the installed
command, including that of an earlier release. One class for both would have had two implementations of each method, so this was
not built.

## Results

- The change saved no lines: 685 were added and 584 removed, without its new tests. The estimate of 1,500 saved lines for this
  and the qualifying pick was wrong, because most of each pilot is its own addresses, faults and records.
- The NAT pilot now reads the time of an alert from the node's log record, and no longer takes the time at which it read that
  line from a pipe. Its latencies therefore omit the delay of logging, which was not measured. Its nodes also serve metrics now.
- The first test of `bind_to_parent` paused the child and killed the parent, and passed without the function. The kernel
  sends SIGHUP to an orphaned process group that has a stopped member. The test now leaves the child running.
