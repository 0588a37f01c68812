#!/usr/bin/env bash
# Compares relays with nginx, which serves a copy of the same files: the CPU for each request, on TLS and one core.
# Each has $CLIENTS connections (500) that offer only HTTP/1.1, and then as many that offer only HTTP/2.
# With $PLAYERS, so many play each kind of playlist instead, four in five on one channel with tokens, and nginx is the packaged cache.
# They speak the versions of HTTP in $HTTP (1), and $KINDS (index low) are the indexes. $SERVER_CPU pins the servers, and $PERF names a folder for profiles.
# With $ALL a relay lets every player in, which fills its core further than it would allow. $ONLY is a pattern for the servers to measure.
# Usage: bench/hls/run.sh HITLESS...   It needs ffmpeg, curl and nginx, and 2 ports for each program from $PORT.
set -eum
port=${PORT:-28100} clients=${CLIENTS:-500} dir=$(mktemp -d)
go build -o "$dir/ask" ./bench/hls
programs=$(realpath "$@") recipe=$PWD/packaging/nginx-hls.conf
pinned=(${SERVER_CPU:+taskset -c "$SERVER_CPU"})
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
tokens=$(for i in $(seq "$clients"); do ${programs%%$'\n'*} token --watch tv --expires "$((60 + i))m" 2>/dev/null; done)
ffmpeg -v error -f lavfi -i testsrc2=s=640x360:r=25,noise=alls=20:allf=t -f lavfi -i anoisesrc -c:a aac -b:a 128k -t 4 -c:v libx264 -preset ultrafast -g 50 -b:v 2800k -x264-params nal-hrd=cbr -bufsize 300k -maxrate 2800k clip.mp4

servers=()
for program in $programs; do
  GOMAXPROCS=1 "${pinned[@]}" "$program" relay --egress 100Gbit/s --config mesh.yaml --name lon --listen "127.0.0.1:$port" --admin "127.0.0.1:$((port + 1))" --public open 2>/dev/null &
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

if [ -n "${PLAYERS:-}" ]; then
  relay=127.0.0.1:${servers[0]##* }
  {
    echo "daemon off; master_process off; pid nginx.pid; error_log stderr; events { worker_connections $((8 * PLAYERS)); } http { keepalive_requests 1000000;"
    echo "ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256; proxy_temp_path $dir;"
    sed -E "s/lon[12].example.com:4443/$relay/; s/listen 443/listen 127.0.0.1:$port/; s#/etc/nginx/fullchain.pem#$dir/relays/lon/relay.crt#
      s#/etc/nginx/privkey.pem#$dir/relays/lon/relay.key#; s#/(var/cache|var/log|etc)/nginx#$dir#; s/access_log .*/access_log off;/" "$recipe"
    echo "}"
  } >nginx.conf
  "${pinned[@]}" nginx -p "$dir" -c nginx.conf &
  servers+=("nginx $! $port")
  sleep 1
  for _ in $(seq "${RUNS:-3}"); do
    for pair in $(for kind in ${KINDS:-index low}; do for http in ${HTTP:-1}; do echo "$kind/$http"; done; done); do
      kind=${pair%/*} http=${pair#*/}
      for server in "${servers[@]}"; do
        read -r name pid at <<<"$server"
        [[ ${name##*/} =~ ${ONLY:-.} ]] || continue
        indexes=()
        for each in $tokens; do
          channel=$([ $((${#indexes[@]} % 5)) = 4 ] && echo open || echo tv)
          indexes+=("https://127.0.0.1:$at/$([ "$name" = nginx ] && echo "$each/hls/$channel/$kind.m3u8" || echo "hls/$channel/$kind.m3u8?jwt=$each")")
        done
        printf '%s\t%s\t%s\n' "$kind HTTP/$http" "${name##*/}" \
          "$(./ask -pid "$pid" -for "${FOR:-10s}" -players "$PLAYERS" ${ALL:+-all} -http "$http" -perf "${PERF:+$PERF/${name##*/}-$kind-$http}" "${indexes[@]}" 2>&1 | tail -n 1)"
      done
    done
  done
  exit
fi

mkdir -p hls/open
for track in video audio; do
  get "${servers[0]##* }" open/$track.list.m3u8 >hls/open/$track.list.m3u8
  file=open/$(tail -n 1 hls/open/$track.list.m3u8)
  get "${servers[0]##* }" "$file" >"hls/$file"
done
gzip -k hls/open/video.list.m3u8
cat >nginx.conf <<END
daemon off; master_process off; pid nginx.pid; error_log stderr; events { worker_connections $((2 * clients + 16)); }
http { access_log off; keepalive_requests 1000000; gzip_static on; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  server { listen 127.0.0.1:$port ssl http2; root $dir; ssl_certificate $(ls "$dir"/relays/lon/relay.crt); ssl_certificate_key $(ls "$dir"/relays/lon/relay.key); } }
END
"${pinned[@]}" nginx -p "$dir" -c nginx.conf &
servers+=("nginx $! $port")
sleep 1

# ask NAME FLAGS... measures the server $pid on HTTP version $http.
ask() {
  local cost
  cost=$(./ask -perf "${PERF:+$PERF/${name##*/}-${1// /-}-$http}" -pid "$pid" -for "${FOR:-2s}" -clients "$clients" -http "$http" "${@:2}")
  printf '%s\t%s\t%s\n' "HTTP/$http $1" "$name" "$cost" | tee -a runs
}
for _ in 1 2 3; do
  for http in 1 2; do
    for server in "${servers[@]}"; do
      read -r name pid at <<<"$server"
      url=https://127.0.0.1:$at/hls
      ask playlist "$url/open/video.list.m3u8"
      for track in audio video; do ask "$track segment" -same "$url/open/$(newest "$at" $track)"; done
      own=()
      for each in $tokens; do own+=("$url/tv/video.list.m3u8?jwt=$each"); done
      [ "$name" = nginx ] || ask "playlist with a token each" "${own[@]}"
    done
  done
done

printf '\nµs a request, on %d connections: median (range)\n' "$clients"
sort -t$'\t' -k1,2 -k3n runs | awk -F'\t' -v first="${programs%%$'\n'*}" '
  { run[NR % 3] = $3 + 0 }
  NR % 3 == 0 { median[$1, $2] = run[2]; printf "%-34s %-20s %s\n", $1, run[2] " (" run[1] "-" run[0] ")", $2 }
  function ratio(server) { return median["HTTP/2 video segment", server] / median["HTTP/1 video segment", server] }
  END { printf "a video segment on HTTP/2, over HTTP/1.1: nginx %.2f, the first relay %.2f\n", ratio("nginx"), ratio(first) }'
