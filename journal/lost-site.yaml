about: A site whose relays have 2,500 viewers each is cut off just before the hottest channel's group ends.
duration: 33s
sample: 15s
mesh:
  machine: {cores: 4, speed: 50%}
  regions: {count: 4, relays: 3, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
channels:
  - {name: tv, count: 10, frames: 20, stagger: true, sources: [{at: [r1-2]}, {at: [r2-2], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 7500, at: [r0], fallback: [all], zipf: 0.8, hot: 40%, quic: 50%, join: 1s..10s}
faults:
  - {name: site, do: isolate, relays: [r0], at: 26s, position: 95%}
