#!/bin/bash
# The recorded check. It needs root, for network namespaces, and Go, Python 3 and ffmpeg.
#
#   run.sh chaos SEED...     a secured mesh under load and random faults, and the check of its record
#   run.sh wide SEED...      the same, with slates, blank sources, parts, a pool, outputs and recorders
#   run.sh MODE SEED...      more, feeds, apart, tongues, studio or store; see README.md
#   run.sh case NAME...      small cases of cases.py, each with one trigger, which CONTROL=1 leaves out
#   run.sh upgrade SEED...   from the last release to this one and back, under load
#   run.sh files             earlier releases' mesh files, credentials and scenarios still work
#   run.sh check DIR         judge a kept record again
#   run.sh plant DIR         plant each kind of breach in a calm run's record, and see that it is found
#
# KEEP=DIR keeps each run's record and logs in DIR/MODE-SEED, and JOBS=N runs so many at once.
# MIX is single, double, planned, times, endings or calm; by default the seed picks it. HITLESS is the program, if not the tree's.
# PERIOD is a group's length in ms. HOP=1 adds viewers of the browser library that keep moving, to feeds.
# It exits with 0 if all held, 1 on a breach, and 2 if it can't run. All traffic stays in its own namespaces.
set -u
here=$(cd "$(dirname "$0")" && pwd)
root=$here/../..
# The release that a mesh must upgrade from, and the first whose files must still open.
released=2bde6d45 oldest=05732aa0
mode=${1:-}
export PYTHONDONTWRITEBYTECODE=1

case $mode/$# in
check/*) exec python3 "$here/judge.py" "${@:2}" ;;
plant/2) exec python3 "$here/plant.py" "$2" ;;
files/1) set -- files all ;;
case/[2-9] | case/??) mode=cases ;;
chaos/* | wide/* | more/* | feeds/* | apart/* | tongues/* | studio/* | store/* | upgrade/*) (($# > 1)) || set -- "$mode" "$RANDOM" ;;
*) sed -n '2,16s/^# \?//p' "$0"; exit 2 ;;
esac
for tool in go python3 ffmpeg unshare nsenter setpriv ip; do
	type $tool >/dev/null || exit 2
done
unshare -n true || exit 2
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
KEEP=$(realpath -m "${KEEP:-$work}")
mkdir -p "$KEEP" || exit 2

# release builds a commit's program in a folder of that name.
release() {
	mkdir "$work/$1" && git -C "$root" archive "$1" | tar -xC "$work/$1" && go build -C "$work/$1" -o hitless ./cmd/hitless
}

[ -n "${HITLESS:-}" ] || go build -C "$root" -o "$work/hitless" ./cmd/hitless || exit 2
HITLESS=$(realpath "${HITLESS:-$work/hitless}") RIG=$work/rig
go build -C "$root" -o "$RIG" ./test/recorded/rig || exit 2
if [[ $mode == upgrade || $mode == files ]]; then
	release $released && release $oldest && cp -r "$here/rig" "$work/$released/cmd/rig" && go build -C "$work/$released" -o rig ./cmd/rig || exit 2
	export OLD_HITLESS=$work/$released/hitless OLD_RIG=$work/$released/rig OLDEST_HITLESS=$work/$oldest/hitless
fi
if [[ $mode == more || $mode == cases || -n ${HOP:-} ]]; then
	export NODE=$root/node_modules/.bin/node BROWSER=$work/browser.mjs
	"$root/scripts/npm-install" && "$root/node_modules/.bin/esbuild" "$here/browser.ts" --bundle --platform=node --format=esm --log-level=warning --outfile="$BROWSER" || exit 2
fi
export HITLESS RIG

# one plays a seed, and prints its report in one piece.
one() {
	local report code verdicts=(held BREACHED "could not run")
	report=$(DIR=$KEEP/$mode-$1 unshare -n python3 "$here/$mode.py" "$1" ${MIX:+"$MIX"} 2>&1)
	code=$(($? > 2 ? 2 : $?))
	printf '%s\n== %s %s: %s\n' "$report" "$mode" "$1" "${verdicts[code]}"
	echo "$code" >>"$work/codes"
}

for seed in "${@:2}"; do
	while (($(jobs -pr | wc -l) >= ${JOBS:-1})); do wait -n; done
	one "$seed" &
done
wait
exit "$(sort -n "$work/codes" | tail -1)"
