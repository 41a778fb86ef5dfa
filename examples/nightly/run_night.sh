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
elif [ -e nights/current ]; then
    echo "nights/current must be a symbolic link to the last good night" >&2
    exit 2
fi
ltps run job.toml --output-directory "nights/$night" --set "job.arguments=['$night']" "$@" &
trap 'kill $! || :; wait $! || :; exit 143' TERM INT  # The job saves a checkpoint first.
wait $! || exit_code=$?
trap - TERM INT
# A finished night exits with 2. Its gate is outstanding unless the link has changed since then.
model=nights/$night/model.safetensors
case "${exit_code:=0} $* " in
    "0 "*) ;;
    *" --restart "* | *" --resume "*) exit "$exit_code" ;;
    "2 "*) [ -e "$model" ] && [ -z "$(find nights/ -maxdepth 1 -name current -newer "$model")" ] || exit 2 ;;
    *) exit "$exit_code" ;;
esac
ltps report "nights/$night" --check
ln -sfnT "$night" nights/current
sync nights
