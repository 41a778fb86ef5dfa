# Recommending a deadline

Operators had to guess `sync.step_deadline_ms`, and one miss fails `ltps report --check`.

| Option | Result |
|---|---|
| The p99 of logged steps | Too low for a gate: a night of `examples/nightly` had p99 33 ms and a longest step of 53 ms |
| The longest step | The step timer expires at 70% of the deadline, so it would omit the slow workers of ordinary steps |
| The longest step divided by 0.7 (chosen) | The timer outlasts every measured step. One eviction inflates it, so the value for the p99 is printed too |
| The dry run alone | 3 ms of computation, where real steps took up to 71 ms at 3% loss. It now adds both transfers and the automatic timer's minimum of 250 ms, which is an assumption |

The longest step varies: 32 to 53 ms in six nights on two idle cores, and 53 to 108 ms in five nights on a
loaded machine. One night's value is therefore no bound, and the runbook takes the highest of several.

The dry run timed a step from its start to its push. That omitted data loading, which runs between a push and the next
start, and included validation. It now times from push to push, without the script's pauses, for 100 steps instead of 4.
