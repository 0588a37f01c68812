about: >
  A relay dies in the middle of its neighbour's burst, and all its viewers land
  on that neighbour. Run it with bench/pinned-drill 2.
duration: 36s
metrics: [hitless_send_window_seconds, hitless_viewers]
mesh:
  relays: [in-a, in-b, edge, edge-b]
  links:
    - {between: [edge, in-a], rtt: 80ms}
    - {between: [edge, in-b], rtt: 80ms}
    - {between: [edge-b, in-a], rtt: 80ms}
    - {between: [edge-b, in-b], rtt: 80ms}
  egress: 18Gbit # what two cores can encrypt and send
channels:
  - {name: tv, count: 8, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {name: staying, count: 3000, at: [edge], fallback: [edge-b], zipf: 0.8, hot: 40%, join: 3s..9s}
  - {name: moving, count: 750, at: [edge-b], fallback: [edge], zipf: 0.8, hot: 40%, join: 3s..9s}
faults:
  - {name: neighbour dies, do: kill, relays: [edge-b], at: 18s, position: 2%}
