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
ungated=nights/$night/ungated  # Exists from the end of the training until the gate has decided.
case " $* " in *" --restart "* | *" --resume "*) rm -f "$ungated" ;; esac
if [ ! -e "$ungated" ]; then
    ltps run job.toml --output-directory "nights/$night" --set "job.arguments=['$night']" "$@" &
    # The job saves a checkpoint before it exits, unless it has just finished.
    trap 'kill $! || :; wait $! && touch "$ungated"; exit 143' TERM INT
    wait $!
    touch "$ungated"
    trap - TERM INT
fi
ltps report "nights/$night" --check && ln -sfnT "$night" nights/current || exit_code=$?
[ "${exit_code:=0}" -gt 128 ] || rm "$ungated"
exit "$exit_code"
