#!/bin/sh
# Usage: ./run_night.sh NIGHT [OPTION OF ltps run]...
# Trains from nights/current, and links that name to this night if it passes the gate.
set -eu
night=$1
shift
if [ -L nights/current ]; then
    previous=$(readlink nights/current)
    if [ "$previous" = "$night" ]; then
        echo "night $night has passed the gate; to repeat it, link nights/current to an earlier one" >&2
        exit 2
    fi
    set -- --set "job.initial_checkpoint=nights/$previous/best" "$@"
fi
ltps run job.toml --output-directory "nights/$night" --set "job.arguments=['$night']" "$@" &
trap 'kill $!; wait $!; exit' TERM INT  # The job saves a checkpoint before it exits.
wait $!
ltps report "nights/$night" --check
ln -sfn "$night" nights/current
