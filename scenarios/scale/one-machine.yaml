about: >
  The mesh, channels and faults of full-size and full-size-site, with as many
  viewers as one 32-core machine carries.
duration: 175s
sample: 10s
mesh:
  regions: {count: 5, relays: 12, inside: {rtt: 2ms}, between: {rtt: 80ms}}
channels:
  - name: spread
    count: 400
    stagger: true
    sources: [{}, {cost: 100, skew: -200ms..200ms}]
  - name: packed
    count: 400
    stagger: true
    sources: [{at: [r0-2]}, {at: [r1-2, r2-2], cost: 100, skew: -200ms..200ms}]
viewers:
  - count: 9200
    zipf: 0.8
    hot: 40%
    outside: 80%
    stock: 2%
    quic: 36%
    fallback: [all]
    join: 3s..13s
    change: 1m..10m
  - {count: 800, fallback: [all], join: 3s..12s} # so that every channel is watched
faults: # those of the 400 packed sources are far enough apart for viewers to return to them
  - {name: host with 400 sources killed, do: kill, sources: {channels: [packed]}, at: 18s, for: 7s}
  - {name: hottest source killed, do: kill, sources: {channels: [spread/0]}, at: 29s, position: 95%, for: 8s}
  - {name: 400 sources stall, do: stall, sources: {channels: [packed]}, at: 46s, for: 15s}
  - {name: sources flap, do: kill, sources: {channels: [spread], first: 40}, at: 63s, for: 500ms..900ms, every: 1s..5s, until: 75s, separately: true}
  - {name: edge crashes, do: kill, relays: [r3-5], at: 80s, for: 5s}
  - {name: ingress crashes, do: kill, relays: [r0-2], at: 91s, for: 5s}
  - {name: transit crashes, do: kill, relays: [r1-0], at: 102s, for: 5s}
  - {name: edge pauses, do: pause, relays: [r4-5], at: 113s, for: 5s}
  - {name: ingress pauses, do: pause, relays: [r0-2], at: 124s, for: 5s}
  - {name: transit pauses, do: pause, relays: [r2-1], at: 135s, for: 5s}
  - {name: edge drains, do: drain, relays: [r2-5], at: 146s, for: 7s}
  - {name: site cut off, do: isolate, relays: [r4], at: 157s, for: 10s}
