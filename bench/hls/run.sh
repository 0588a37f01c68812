#!/usr/bin/env bash
# Compares relays with nginx, which serves a copy of the same files: the CPU for each request, on TLS and one core.
# Usage: bench/hls/run.sh HITLESS...   It needs ffmpeg, curl and nginx, and 2 ports for each program from $PORT.
set -eum
port=${PORT:-28100} dir=$(mktemp -d)
go build -o "$dir/ask" ./bench/hls
programs=$(realpath "$@")
finish() {
  exec 2>/dev/null
  for job in $(jobs -p); do kill -9 -- "-$job" || true; done
  wait
  rm -rf "$dir"
}
trap finish EXIT
cd "$dir"
${programs%%$'\n'*} init "lon=127.0.0.1:$port" >/dev/null 2>&1
token=$(${programs%%$'\n'*} token --watch tv --publish tv --publish open 2>/dev/null)
tokens=$(for i in $(seq 32); do ${programs%%$'\n'*} token --watch tv --expires "${i}h" 2>/dev/null; done)
ffmpeg -v error -f lavfi -i testsrc2=s=640x360:r=25,noise=alls=20:allf=t -f lavfi -i anoisesrc -c:a aac -b:a 128k -t 4 -c:v libx264 -preset ultrafast -g 50 -b:v 3M -x264-params nal-hrd=cbr -bufsize 3M -maxrate 3M clip.mp4

servers=()
for program in $programs; do
  GOMAXPROCS=1 "$program" relay --config mesh.yaml --name lon --listen "127.0.0.1:$port" --admin "127.0.0.1:$((port + 1))" --public open 2>/dev/null &
  servers+=("$program $! $port")
  for channel in tv open; do
    ffmpeg -nostdin -v error -re -stream_loop -1 -i clip.mp4 -c copy -output_ts_offset 1000 -f mp4 -movflags empty_moov+default_base_moof+frag_discont -frag_duration 1 - |
      "$program" publish --ca ca.crt --token "$token" --relay "tls://127.0.0.1:$port" --source main $channel 2>/dev/null &
  done
  port=$((port + 2))
done

get() { curl -sfk --noproxy '*' "https://127.0.0.1:$1/hls/$2"; }
newest() { get "$1" "open/$2.list.m3u8" | tail -n 1; }
sleep 3
for server in "${servers[@]}"; do get "${server##* }" open/index.m3u8 >/dev/null; done
sleep 8
mkdir -p hls/open
for track in video audio; do
  get "${servers[0]##* }" open/$track.list.m3u8 >hls/open/$track.list.m3u8
  file=open/$(tail -n 1 hls/open/$track.list.m3u8)
  get "${servers[0]##* }" "$file" >"hls/$file"
done
gzip -k hls/open/video.list.m3u8
cat >nginx.conf <<END
daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http { access_log off; keepalive_requests 1000000; gzip_static on; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  server { listen 127.0.0.1:$port ssl http2; root $dir; ssl_certificate $(ls "$dir"/relays/lon/relay.crt); ssl_certificate_key $(ls "$dir"/relays/lon/relay.key); } }
END
nginx -p "$dir" -c nginx.conf &
servers+=("nginx $! $port")
sleep 1

for _ in 1 2 3; do
  for server in "${servers[@]}"; do
    read -r name pid at <<<"$server"
    url=https://127.0.0.1:$at/hls
    for http2 in false true; do
      ask() { echo "$name, HTTP/2 offered $http2, $1: $(./ask -pid "$pid" -for "${FOR:-2s}" -http2=$http2 "${@:2}")"; }
      ask playlist "$url/open/video.list.m3u8"
      for track in audio video; do ask "$track segment" "$url/open/$(newest "$at" $track)"; done
      own=()
      for each in $tokens; do own+=("$url/tv/video.list.m3u8?jwt=$each"); done
      [ "$name" = nginx ] || ask "playlist with a token each" "${own[@]}"
    done
  done
done
