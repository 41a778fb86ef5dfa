# A suite that passes reliably

## Problem

Five whole passes in a row had 1 to 8 different failures, and a pass took 14.7 minutes on 32 cores
with 11 pytest processes.

## Causes of rare failures

| Cause | Evidence | Change |
|---|---|---|
| A job outruns its test | An event reaches the test up to 0.7 s late (flush and shipping); steps take 25 ms | `delay_steps` slows the job until the fault is injected |
| Deadlines without CPU time | At a load of 90, run queue delays made 50 ms steps take 1.2 s | Tests that judge deadline misses run their jobs at nice -20 |
| Two jobs select one port | Not observed. About 400 launches each leave one of 14,384 ports unbound for seconds | `find_free_port` reserves the port with an abstract Unix socket |
| Hypothesis's deadlines and random examples | They applied only outside CI | One profile everywhere |

A wrong guess: that statistical thresholds were tight. We recorded the operands of every passing
inequality; the limits that we checked are several standard deviations away. The quality cases were
between -0.5% and +0.1% in five runs each, against a limit of 2%.

A first version of `delay_steps` slept for 1 s, and `ltps verify` rightly blamed ltps for the miss.
Blocking at a step instead would deadlock a test that waits for a checkpoint announced beyond it.

## Duration

All figures are from a machine that ran other work too.

- The counter oracle converted every weight row to a list once per cell. Without that,
  `test_planted_bugs.py` fell from 13-17% of the suite's time to 3%.
- With `PYTHONDONTWRITEBYTECODE`, every launcher compiled the package: 2.9 s of imports against 1.9 s.
  `make test` now compiles the bytecode and the kernels first.
- `--dist worksteal` hands out runs of neighbouring tests, and may start a long one last. `loadgroup`
  with the order of `tests/support/ordering.py` raised the processes' busy share from 85% to 94%;
  part of that is the earlier compilation of the kernels.
- A pass needs about 150 core-minutes. 14 processes keep 32 cores busy most of the time.

At 4,067 tests, `.ci/run` took 27 minutes on 32 cores with 17 processes.

- The figure of 14 processes no longer held. A sample of 23 job tests, run one at a time on three cores, took 357 s and 379 s of CPU time: 1.1 cores per test.
  A launch of a trivial job takes 5 s, of which 4.4 are imports on one core. `make test` now starts two processes per three cores.
- pip spent 33 of its 84 s compiling bytecode on one core. `compileall -j 0` now does that. Debian's packages (22 s) install beside pip, and mypy (27 s) runs beside the kernels' compilation.
- Fixed waits were no lever: the literal sleeps of 2 s or more add up to under 3 minutes, of about 400 in all processes.

With 22 processes, 4,439 tests then took 15.7 minutes, at about 75% CPU use. That is one run, with an existing virtual environment, and other changes had also replaced tests.
The processes ended within 63 s of each other. The last one was in `known_issues`, which now starts early too.

`make test-quick` lists its files in `tests/support/quick_tests.py`. "Every test without a job" was the first idea, but those take about 70 core-minutes, and some need root.
The list had 1,101 tests, and took 148 s on three cores, without capabilities and without system programs on `PATH`.

## A requeued Slurm job was signalled again

An independent model tester of the core saw the Slurm test fail once, at a load of 100. The test lowers the job's time limit to 2 minutes, and the requeued job
kept that limit, so Slurm's next check, within 30 s, signalled it too. The test now restores the limit after the first signal; its assertions are unchanged.
