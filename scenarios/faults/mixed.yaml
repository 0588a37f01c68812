about: >
  The faults that random.yaml leaves out, at random times, so that each meets the
  others and their recoveries. Change the seed for another run.
duration: 3m
seed: 1
mesh:
  relays: [in-a, in-b, transit-a, transit-b, edge-a, edge-b]
  links:
    - {between: [in-a, transit-a], rtt: 20ms}
    - {between: [in-b, transit-b], rtt: 20ms}
    - {between: [in-a, transit-b], rtt: 20ms, cost: 3}
    - {between: [in-b, transit-a], rtt: 20ms, cost: 3}
    - {between: [edge-a, transit-a], rtt: 60ms}
    - {between: [edge-a, transit-b], rtt: 60ms}
    - {between: [edge-b, transit-a], rtt: 60ms}
    - {between: [edge-b, transit-b], rtt: 60ms}
channels:
  - &pair
    name: stall
    count: 5
    stagger: true
    sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -500ms..500ms}]
  - {<<: *pair, name: lag}
  - {<<: *pair, name: truncate}
  - {<<: *pair, name: flap}
  - {<<: *pair, name: restart-numbers}
  - {<<: *pair, name: low-numbers}
  - {<<: *pair, name: track-stall, tracks: [video, audio]}
  - {<<: *pair, name: track-missing, tracks: [video, audio]}
viewers:
  - {count: 80, at: [edge-a, edge-b], delivery: whole, quic: 25%, websocket: 15%}
  - {count: 80, at: [edge-a, edge-b], delivery: stream, quic: 25%, websocket: 15%}
  - {count: 80, at: [edge-a, edge-b], stock: 100%, quic: 25%, websocket: 25%}
  - {name: napping, count: 40, at: [edge-a, edge-b], stock: 25%}
  - {name: slowed, count: 40, at: [edge-a, edge-b], stock: 25%}
  - {name: long gone, count: 40, at: [edge-a, edge-b], stock: 25%, behind: 500, change: 10s..30s}
faults:
  - &source {name: stall then backlog, do: stall, sources: {channels: [stall]}, at: 8s, every: 15s..30s, for: 1s..12s, separately: true}
  - {<<: *source, name: lag then jump, do: lag, by: 10s, then: jump, sources: {channels: [lag]}}
  - {name: truncated group, do: truncate, sources: {channels: [truncate]}, at: 8s, every: 7s..15s, separately: true}
  - {<<: *source, name: flapping, do: kill, sources: {channels: [flap]}, every: 2s..5s, for: 500ms..1s}
  - {<<: *source, name: numbering restarts, do: renumber, sources: {channels: [restart-numbers]}}
  - {<<: *source, name: numbering far behind, do: renumber, offset: -500000, sources: {channels: [low-numbers]}}
  - {<<: *source, name: one track stalls, then: jump, sources: {channels: [track-stall], track: audio}}
  - {<<: *source, name: one track is missing, do: omit, sources: {channels: [track-missing], track: audio}}
  - &relay {name: power off, do: power-off, relays: [all], pick: 1, at: 12s, every: 50s..70s, for: 2s..6s}
  - {<<: *relay, name: drain, do: drain, at: 24s}
  - {<<: *relay, name: starved of CPU, do: starve, speed: 20%, at: 36s}
  - {<<: *relay, name: two with one name, do: twin, at: 48s}
  - {<<: *relay, name: isolated, do: isolate, at: 60s}
  - &link
    name: one-way cut
    do: cut-one-way
    links: [[in-a, transit-a], [transit-b, in-b], [transit-a, edge-a], [edge-b, transit-b]]
    pick: 1
    at: 14s
    every: 25s..45s
    for: 200ms..6s
  - {<<: *link, name: reset, do: reset, at: 22s}
  - {<<: *link, name: slow link, do: slow, by: 700ms, at: 30s}
  - {name: viewers pause, do: pause, viewers: napping, at: 15s, every: 25s..40s, for: 1s..9s}
  - {name: viewers slow down, do: slow, viewers: slowed, rate: 10kbit, at: 20s, every: 25s..40s, for: 1s..9s}
