# Object storage

## Problem

Teams keep nightly models in buckets, and ltps read and wrote only mounted paths.

## Options

| Question | Option | Result |
|---|---|---|
| Reading | Range requests instead of memory maps | Every reader of a part would change, and a shard's rows are scattered over the files. Not built |
| | Download the whole prefix | An output directory had 3.1 GB for a checkpoint of 1.0 GB, and more with each retained checkpoint |
| | **Download the JSON files, create empty placeholders, and let the code for local paths select** | One replica of each part, and the other one if that is corrupt. Every check of a local warm start applies unchanged |
| Who reads | Every host, as for a path | All hosts need credentials, and one without a route delays the start by its client's retries |
| | **The coordinators' hosts** | They list the objects. The checksums of that listing identify the source, so a resume downloads nothing |
| Writing | `fsspec.open(url, "wb")` | The export writes out of order, and closing such a file commits it |
| | A temporary name and a rename everywhere | On S3 that is a second copy, and needs the permission to delete |
| | **A local file, then one upload on S3, and a rename elsewhere** | S3 shows an object only once it is complete. The local file is unlinked before the upload |

## Measurements

A model of 1.0 GB, MinIO on loopback, and three cores of a busy machine for all processes.

| | Local path | S3 |
|---|---|---|
| `ltps export`, three alternating runs | 2.8, 3.2 and 3.1 s; 0.3 GiB | 10.4, 9.1 and 9.2 s; 1.3 GiB, for the client's concurrent parts |
| A job of 6 steps from `job.initial_checkpoint`, one run | 26 s | 28 s |
