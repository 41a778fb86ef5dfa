#!/usr/bin/env bash
# UNTESTED: this example has not run on a Slurm cluster.
#
# Usage: sbatch train.sbatch JOB.toml OUTPUT_DIRECTORY
#
# OUTPUT_DIRECTORY is on a shared filesystem that supports flock, so a requeued job resumes on
# any nodes. This allocation runs 48 workers and 6 shards in one site.
#
#SBATCH --nodes=6
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=12
#SBATCH --time=08:00:00
#SBATCH --requeue
# SIGTERM 120 s before the time limit makes ltps save a checkpoint and exit.
#SBATCH --signal=TERM@120
set -euo pipefail

export LTPS_JOB=$1 LTPS_OUTPUT_DIRECTORY=$2 LTPS_SECRET_FILE=$2/secret
export LTPS_SITE=main LTPS_WORKERS=8 LTPS_SERVERS=1
export LTPS_COORDINATOR="$(hostname):7000"

mkdir -p "$LTPS_OUTPUT_DIRECTORY"
[[ -s $LTPS_SECRET_FILE ]] || (umask 077 && openssl rand -hex 32 >"$LTPS_SECRET_FILE")

# This script and the task with SLURM_NODEID=0 both run on the allocation's first node.
srun --no-kill --kill-on-bad-exit=0 \
  bash -c 'LTPS_RUN_COORDINATOR=$((SLURM_NODEID == 0)) exec ltps node "$@"' ltps \
  --set "cluster.worker_count=$((SLURM_JOB_NUM_NODES * LTPS_WORKERS))" \
  --set "cluster.shard_count=$((SLURM_JOB_NUM_NODES * LTPS_SERVERS))" \
  --set 'cluster.sites=["main"]'
