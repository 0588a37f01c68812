about: >
  Half as many again as the relay's capacity ask to watch. Newcomers may be refused, and
  those who are watching must not suffer.
  Run it with bench/pinned-drill 2.
duration: 40s
over_capacity: true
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
  - {name: watching, count: 3000, at: [edge], zipf: 0.8, hot: 40%, join: 3s..9s}
  - {name: late, count: 4000, at: [edge], zipf: 0.8, hot: 40%, join: 14s..19s}
