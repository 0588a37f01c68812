#!/bin/bash
# Checks a capture of constant rate against the first priority of ETSI TR 101 290. tstools, ffmpeg and GStreamer read it,
# and this only compares what they say with the limits. It fails on any error.
# usage: bench/tsout/first-priority.sh FILE.ts BITS-PER-SECOND
set -uo pipefail
file=$1 rate=$2 failed=0
size=$(stat -c %s "$file")

verdict() { # NAME VALUE LIMIT
	echo "$1: $2 (at most $3)"
	awk "BEGIN { exit !($2 <= $3) }" || failed=1
}
# The longest time without a packet of a PID, in seconds.
silence() {
	tsreport -justpid "$1" "$file" 2>&1 | awk -v rate="$rate" -v size="$size" '
		function reach(at) { if (at - last > most) most = at - last; last = at }
		/TS Packet/ { reach($1 + 0) }
		END { reach(size); printf "%.3f", most * 8 / rate }'
}

report=$(tsreport -b "$file" 2>&1)
decoded=$(ffmpeg -nostdin -v debug -err_detect crccheck -i "$file" -map 0:v? -map 0:a? -f null - 2>&1)
demuxed=$(GST_DEBUG='tsdemux:2,mpegts*:2' gst-launch-1.0 -q filesrc "location=$file" ! tsdemux name=d d. ! queue ! fakesink async=false d. ! queue ! fakesink async=false 2>&1)

verdict "1.1, 1.2 sync errors, by tstools" "$(grep -ciE 'not 0x47|###' <<<"$report")" 0
verdict "1.3 seconds without a PAT" "$(silence 0)" 0.5
verdict "1.4 continuity errors, by tstools" "$(grep -ci 'continuity counter' <<<"$report")" 0
verdict "1.4 continuity errors, by ffmpeg" "$(grep -c 'Continuity check failed' <<<"$decoded")" 0
verdict "1.4 continuity errors, by GStreamer" "$(grep -c 'CONTINUITY' <<<"$demuxed")" 0
verdict "1.5 seconds without a PMT" "$(silence 0x1000)" 0.5
for pid in $(ffprobe -v error -show_entries stream=id -of csv=p=0 "$file" | grep -o '0x[0-9a-f]*' | sort -u); do
	verdict "1.6 seconds without PID $pid" "$(silence "$pid")" 5
done
grep -E 'PCRs found|Linear PCR' <<<"$report"
grep -E 'frames decoded' <<<"$decoded"
exit $failed
