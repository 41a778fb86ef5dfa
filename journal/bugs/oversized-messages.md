# Two messages grew with the model beyond their limits

**Found by** independent model testers of the exchange and of stress cases.

| Symptom | Cause | Fix |
|---|---|---|
| Moving a shard with over 17 million dense values crashed its server again and again | The published dense values were part of the handover's last message, which is limited to 65 MiB | They travel in ranges, like the rows |
| Relayed workers crashed with about 7,600 tensors | The model's description exceeded a slot of the shared memory, 1 MiB | A message may span slots |

**Cost.** None was measured.

**Tests.** tests/exchange/test_size_limits.py
