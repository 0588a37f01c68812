#!/bin/bash
# Records 100 channels with 300 Mbit/s in all, on one core, and prints the recorder's CPU time and memory.
# Ten channels have 12 Mbit/s and the rest 2. It fails unless every playlist is whole and its last segment decodes.
# usage: bench/record/run.sh HITLESS [SECONDS] [FIRST-PORT]
set -euo pipefail
hitless=$1 seconds=${2:-40} port=${3:-5200} dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT
relay=ws://127.0.0.1:$port hls=http://127.0.0.1:$((port + 3))/hls

for rate in 12 2; do
	ffmpeg -v error -f lavfi -i testsrc2=s=640x360:r=25,noise=alls=40:allf=t -f lavfi -i sine=r=48000 -t 16 -c:a aac -b:a 64k \
		-c:v libx264 -preset ultrafast -g 50 -b:v ${rate}M -maxrate ${rate}M -bufsize ${rate}M "$dir/$rate.flv"
done
"$hitless" relay --dev --name edge --listen "127.0.0.1:$port" --admin "127.0.0.1:$((port + 1))" 2>"$dir/relay.log" &
"$hitless" ingest --relay "$relay" --rtmp "127.0.0.1:$((port + 2))" 2>"$dir/ingest.log" &
sleep 2
for tens in {0..9}; do
	outputs=()
	for unit in {0..9}; do outputs+=(-c copy -f flv "rtmp://127.0.0.1:$((port + 2))/c$tens$unit"); done
	ffmpeg -v error -nostdin -re -stream_loop -1 -i "$dir/$((tens ? 2 : 12)).flv" "${outputs[@]}" 2>>"$dir/ffmpeg.log" &
done
sleep 10
GOMAXPROCS=1 "$hitless" record --relay "$relay" --to "$dir/kept" --keep 1h --listen "127.0.0.1:$((port + 3))" --admin "127.0.0.1:$((port + 4))" c{00..99} 2>"$dir/record.log" &
sleep 10

metric() { curl -sf "http://127.0.0.1:$((port + 4))/metrics" | awk -v name="$1" 'index($1, name) == 1 { sum += $2 } END { printf "%f", sum }'; }
start=$(date +%s) cpu=$(metric process_cpu_seconds_total) bytes=$(metric hitless_record_bytes_total)
sleep "$seconds"
awk "BEGIN { printf \"%.0f Mbit/s, %.2f cores, %.0f MB resident, %d dropped\n\", ($(metric hitless_record_bytes_total) - $bytes) * 8e-6 / $seconds,
	($(metric process_cpu_seconds_total) - $cpu) / $seconds, $(metric process_resident_memory_bytes) / 1e6, $(metric hitless_record_dropped_groups_total) }"
sleep 15
bad=0
for channel in c{00..99}; do
	list=$(curl -sf "$hls/$channel/video.list.m3u8?start=$start&end=$((start + seconds))")
	init=$(grep -m1 -oP 'MAP:URI="\K[^"]+' <<<"$list") last=$(grep -v '^#' <<<"$list" | tail -1)
	if grep -qE 'GAP|DISCONTINUITY$' <<<"$list" || ! grep -q ENDLIST <<<"$list" ||
		! curl -sf "$hls/$channel/$init" "$hls/$channel/$last" | ffmpeg -v error -xerror -threads 1 -i - -f null -; then
		bad=$((bad + 1))
	fi
done
echo "$bad channels are not whole"
((bad == 0))
