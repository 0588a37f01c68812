about: >
  A tenth of the viewers stop reading.
  Run it with bench/pinned-drill 2.
duration: 40s
metrics: [hitless_send_window_seconds, hitless_viewers, hitless_headroom]
mesh:
  relays: [in-a, in-b, edge]
  links:
    - {between: [edge, in-a], rtt: 80ms}
    - {between: [edge, in-b], rtt: 80ms}
  egress: 18Gbit # what two cores can encrypt and send
channels:
  - {name: tv, count: 8, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {name: watching, count: 2700, at: [edge], zipf: 0.8, hot: 40%, stock: 10%, join: 3s..9s}
  - {name: not reading, count: 300, at: [edge], zipf: 0.8, hot: 40%, stock: 50%, join: 3s..9s}
faults:
  - {name: viewers stop reading, do: pause, viewers: not reading, at: 14s}
