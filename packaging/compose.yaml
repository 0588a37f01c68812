# Two relays, each with an ingest, on one machine. In this folder:
#
#   mkdir -m 777 mesh
#   docker compose run --rm setup init a=a b=b
#   docker compose run --rm setup token --publish news --watch news
#   docker compose up
#
# Send the main feed to srt://localhost:8890 and the backup to :8891, with the stream id publish:news/one::TOKEN.
x-hitless: &hitless
  build: ..
  working_dir: /etc/hitless
  volumes: ["./mesh:/etc/hitless:ro", "takes:/var/lib/hitless"]
  restart: unless-stopped
  stop_grace_period: 45s # longer than a drain

volumes:
  takes:

services:
  setup:
    <<: *hitless
    volumes: ["./mesh:/etc/hitless"]
    restart: "no"
    profiles: [setup]
  a:
    <<: *hitless
    command: relay --name a --admin 0.0.0.0:4480
    ports: ["4443:4443/tcp", "4443:4443/udp", "127.0.0.1:4480:4480"]
  b:
    <<: *hitless
    command: relay --name b --admin 0.0.0.0:4480
    ports: ["4444:4443/tcp", "4444:4443/udp", "127.0.0.1:4481:4480"]
  main:
    <<: *hitless
    command: ingest --ca ca.crt --relay tls://a:4443 --relay tls://b:4443 --source main --srt :8890 --rtmp :1935
    ports: ["8890:8890/udp", "1935:1935"]
  backup:
    <<: *hitless
    command: ingest --ca ca.crt --relay tls://b:4443 --relay tls://a:4443 --source backup --cost 100 --srt :8890 --rtmp :1935
    ports: ["8891:8890/udp", "1936:1935"]
