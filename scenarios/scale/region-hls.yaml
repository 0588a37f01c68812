about: >
  region.yaml with a third of its viewers on HLS, in whole segments. They have the presets, since
  with their own timeouts all players freeze at a relay that pauses.
duration: 316s
sample: 15s
clock_error: 50ms
metrics: [hitless_spare, hitless_viewers]
mesh:
  regions: {count: 1, relays: 12, inside: {rtt: 2ms}}
  public: true
  egress: 750Mbit # what bench/burst gets through one of the test machines
  relays: [a-0, a-1, b-0, b-1]
  links:
    - {between: [a-1, a-0], rtt: 2ms}
    - {between: [b-1, b-0], rtt: 2ms}
    - {between: [a-0, r0-0], rtt: 80ms, cost: 10}
    - {between: [a-1, r0-1], rtt: 80ms, cost: 10}
    - {between: [b-0, r0-0], rtt: 80ms, cost: 10}
    - {between: [b-1, r0-1], rtt: 80ms, cost: 10}
channels:
  - name: aligned
    count: 40
    bitrate: 11kbit # with each frame's CMAF boxes, a group has the 5 KB of region.yaml's
    frames: 20
    sources: &sources [{at: [a-0, a-1]}, {at: [b-0, b-1], cost: 100, skew: -200ms..200ms}]
  - {name: staggered, count: 760, bitrate: 11kbit, frames: 20, stagger: true, sources: *sources}
viewers:
  - count: 300000
    at: [r0]
    zipf: 0.8
    hot: 40%
    stock: 2%
    hls: 33%
    tuned: true
    quic: 75% # of the others. A player takes one open file, and stays where a fault has moved it, so a relay can end with 11,500.
    fallback: [r0]
    join: 5s..55s
    change: 1m..10m
faults: # far enough apart for the load to even out, so that each meets a relay of 25,000
  - {name: every active source killed, do: kill, sources: {}, at: 64s, position: 95%, for: 7s}
  - {name: edge crashes, do: kill, relays: [r0-5], at: 80s, position: 95%, for: 7s}
  - {name: edge pauses, do: pause, relays: [r0-6], at: 124s, position: 95%, for: 7s}
  - {name: edge drains, do: drain, relays: [r0-7], at: 168s, position: 50%, for: 9s}
  - {name: gateway crashes, do: kill, relays: [r0-0], at: 212s, position: 20%, for: 7s}
  - {name: gateway pauses, do: pause, relays: [r0-1], at: 256s, position: 50%, for: 7s}
  - {name: gateway drains, do: drain, relays: [r0-1], at: 300s, position: 95%, for: 9s}
