about: >
  One core is offered 700 library viewers of 3 Mbit/s on QUIC, and the
  hottest sources then die and stall at a group's end. Run it with bench/pinned-drill 1.
duration: 50s
over_capacity: true
metrics: [hitless_send_window_seconds, hitless_viewers, hitless_headroom]
mesh:
  relays: [in-a, in-b, edge]
  links:
    - {between: [edge, in-a], rtt: 80ms}
    - {between: [edge, in-b], rtt: 80ms}
channels:
  - {name: tv, count: 8, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 700, at: [edge], fallback: [], zipf: 0.8, hot: 40%, quic: 100%, join: 3s..23s}
faults:
  - {name: hottest source killed, do: kill, sources: {channels: [tv/0]}, at: 30s, position: 97%}
  - {name: next source stalls, do: stall, sources: {channels: [tv/1]}, at: 40s, position: 97%}
