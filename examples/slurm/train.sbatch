#!/usr/bin/env bash
# Usage: sbatch train.sbatch JOB.toml OUTPUT_DIRECTORY
#
# OUTPUT_DIRECTORY is on a shared filesystem that supports flock, so a requeued job resumes on
# any nodes. This allocation runs 48 workers and 6 shards in one site.
#
#SBATCH --nodes=6
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=12
#SBATCH --time=08:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# SIGTERM 120 s before the time limit makes ltps save a checkpoint and exit.
#SBATCH --signal=TERM@120
set -euo pipefail

max_requeue_count=10
export LTPS_JOB=$1 LTPS_OUTPUT_DIRECTORY=$2 LTPS_SECRET_FILE=$2/secret
export LTPS_SITE=main LTPS_WORKERS=${LTPS_WORKERS:-8} LTPS_SERVERS=${LTPS_SERVERS:-1}
export LTPS_COORDINATOR="$(hostname):7000"

mkdir -p "$LTPS_OUTPUT_DIRECTORY"
[[ -s $LTPS_SECRET_FILE ]] || (umask 077 && openssl rand -hex 32 >"$LTPS_SECRET_FILE")

# This script and the task with SLURM_NODEID=0 both run on the allocation's first node. The job's
# result is that task's exit code: srun would report the highest, also of a node that left early.
export EXIT_CODE_FILE=$LTPS_OUTPUT_DIRECTORY/exit-code
rm -f "$EXIT_CODE_FILE"
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpus-per-task="$SLURM_CPUS_PER_TASK" bash -c '
  trap : TERM
  LTPS_RUN_COORDINATOR=$((SLURM_NODEID == 0)) ltps node "$@"
  exit_code=$?
  ((SLURM_NODEID)) || echo $exit_code >"$EXIT_CODE_FILE"' ltps \
  --set "cluster.worker_count=$((SLURM_JOB_NUM_NODES * LTPS_WORKERS))" \
  --set "cluster.shard_count=$((SLURM_JOB_NUM_NODES * LTPS_SERVERS))" \
  --set 'cluster.sites=["main"]' || true
exit_code=$(<"$EXIT_CODE_FILE")

# --requeue covers preemption and node failures, but neither the time limit (143) nor a stall (5).
# scancel ends this script before it gets here.
if ((exit_code == 143 || exit_code == 5)) && ((${SLURM_RESTART_COUNT:-0} < max_requeue_count)); then
  scontrol requeue "$SLURM_JOB_ID"
fi
exit $((exit_code == 3 ? 0 : exit_code))  # At job.stop_time, the model is exported.
