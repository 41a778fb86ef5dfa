# Without any fault, a script trained another model than in PyTorch, or crashed

**Found by** independent model testers of the Trainer and of the client.

| Construct | Cause | Result |
|---|---|---|
| A change or backward pass after clipping | The shards clip last, and only some edits were watched | Each gradient's norm at the step must equal that at the clipping. Clearing all gradients cancels the clipping |
| Clipping only the trained parameters | The shards' norm included gradients without an optimizer | Those that the call omits are not sent |
| `weight_decay` for a table in a later step | Only step 0's options were checked | Refused in every step |
| A NumPy view of a table | It kept the initial rows | Refused at the start. An array that the weight was built from is not, since scripts commonly keep it unused |
| Versioned buffers | They were loaded without `_metadata` | They are loaded with it |
| Non-persistent buffers | Only `state_dict()` was broadcast | Worker 0's initial state has them. A worker that had built other values saves the adopted ones. They travel as bytes, since the first fix crashed on complex128 |
| A buffer that is registered as None | The keys of a checkpoint differed from the new model's | A restore sets or clears it |
| A table's attributes under `torch.compile` | Dynamo inspected the weight | The weight ends the graph. The first attempt let Dynamo trace a functional lookup, which then lost its gradient |
| A dynamic table without a Trainer | It had no code for jagged ids, and made Nesterov's buffer dense | Both work. |
| `convert_for_serving` before `eval` | It traced the current mode | It traces evaluation mode |
| Lookups from several threads | The second replaced the node's pending call | They take a lock |
| `get_job_config` in an evaluation script | It started another job | It returns the configuration |
| A second Trainer or optimizer, an unfrozen float64 parameter, a converting `state_dict` hook | They had no effect | Refused |
| A first loss of 1e-6 and later ones of 1 counted as a divergence | The reference was capped at 100 times the first loss | The cap is at least 1. Up to scale, that curve equals an explosion in the first update, so only magnitudes tell them apart |
| PyTorch 2.6 to 2.8 | A CPU build lacks a function, and `torch.fx` cannot trace a dynamic table | 2.9 is required. It was not run |
| PyTorch 2.14 | The backward split was off | It is on, and later versions are excluded |

**Cost.** A step that is clipped before `trainer.step()` computes its norms twice. The hooks on `add_param_group` and on the schedulers' `step` are process-wide.

**Limit.** A resume rebuilds the non-persistent buffers of worker 0, as it would in PyTorch.

Large buffers, `max_norm` and converted jagged ids have their own files.

**Tests.** test_pytorch_constructs.py, test_unsupported_constructs.py and `test_loss_curves` in tests/training, and tests/launcher/test_environments.py.
