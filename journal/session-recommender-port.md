# Porting a model from the docs alone

A model that had not read the source ported a Transformer session recommender (one sparse table,
BatchNorm, a DataLoader, three epochs, `OneCycleLR`) using only `docs/`. It is now
`examples/session_recommender`. The port ran on the first attempt, with 2 workers and 2 shards: 189
steps, test hit rate 0.788 (chance 0.098; an unseeded second run gave 0.746). That took rewriting the
epoch loop. Keeping the script's original structure and then operating the job found these:

| Finding | Change |
|---|---|
| A second `iterate_batches` call raised, after a whole epoch | Each call is one epoch |
| Validation after the loop raised | A worker delays its acknowledgment of the job's end until it leaves the `with` block; servers already waited for that |
| Validation before the loop required `data.scope = "worker"` | The worker declares the scope again |
| That validation, under `inference_mode`, made all dense parameters inference tensors | They are bound outside that mode |
| `OneCycleLR` raised at step 337 of 336 after a resume with 3 workers; a lagging worker also needs extra steps | It holds its last value |
| The report said "good" after the evaluation script had failed | Script failures are events |
| A `.pt` file as `job.initial_state` gave "header too large" | One line that names the file and the format |
| No projected finish without `job.step_count` | Workers log where their data ends; this needs `epoch_count` |
| `autocast` around the whole loop reused step 0's weights: error 0.011 after 5 steps | Each step clears autocast's cache |

## The epoch loop

A Trainer cannot know which call is the last. The last step of every epoch is therefore a flush (no
residual, exact parameters), and the worker finishes at the end of the `with` block.

A rollback cannot rewind the script's `epoch` variable. The options:

| Option | Problem |
|---|---|
| Replay the earlier epoch inside the current call | Anything computed from `epoch` or between epochs is silently wrong |
| Restart the process | The worker is evicted, the others continue, and it skips batches |
| **Run the script again in the same process** | The script must be able to run twice; if not, the process restarts |

With the third, the worker stays a member, and a test whose loss is scaled by `10**epoch` gives the
same weights with a killed server as without.

Completed epochs could yield nothing, but then `print(loss.item())` after the inner loop raises a
NameError on every resume. They yield one batch, whose effects are discarded.

## Momentum and `max_norm` on tables

PyTorch's sparse momentum buffer keeps moving every row that ever had a gradient. Shards do the same,
except for rows whose momentum has decayed below 1e-20. Catching up lazily would be cheaper, but
every pull and checkpoint would need the history of learning rates.

`max_norm` modifies the weight in the forward pass. Renormalizing is idempotent, so the worker does it
to the rows that it pulls and the shard to the rows that it updates. Both match PyTorch within the
equivalence test's 1e-5, also together. Dense weights stay refused: their rows span shards.
