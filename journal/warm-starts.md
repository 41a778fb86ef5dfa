# Warm starts

**Problem.** Every server read `job.initial_state` itself, so hosts with different files gave a mixed model (334 of
1,000 rows were old). The optimizer state was dropped: Adagrad's AUC fell from 0.771 to 0.733. Grown tables were refused.

| Who reads the source | Assessment |
|---|---|
| Every server, after comparing checksums | Every host needs the path |
| Worker 0 | Last night's checkpoint is on a coordinator's host, which may have no worker |
| One host serves raw bytes, and servers select their rows | 64 servers would each download 4.8 GB (calculated) |
| **One launcher matches the model and streams each shard its rows** | Every host has a launcher, and each byte is sent once. Generating all 64 patches takes 4.8 s from a checkpoint and 8.9 s from a file |

A shard first builds its cold initial state and then applies the patch. New rows, parameters and optimizer state
therefore need no code of their own, at the cost of generating values that are overwritten (0.4 s per shard of 76 MB).

Hosts with different files are refused, because nothing says which one is meant. The comparison hashes at most 4 MiB per
tensor, since every host of a shared file system would otherwise read the whole file. If it misses a difference, all values
still come from one file.

Shards cannot run `load_state_dict` hooks. Refusing every model with a hook would break scripts whose hooks only drop obsolete
keys, so a worker loads random values into a copy of the module, and refuses only if they change.
