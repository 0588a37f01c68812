about: >
  A relay and one of its viewers' successors fall silent together.
duration: 32s
metrics: [hitless_spare_sessions]
mesh:
  machine: {files: 200}
  regions: {count: 2, relays: 4, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
channels:
  - {name: tv, count: 4, stagger: true, sources: [{at: [r0-2]}, {at: [r0-3], cost: 100}]}
viewers:
  - {count: 300, at: [r1], quic: 20%, join: 3s..9s}
faults:
  - {name: both pause, do: pause, relays: [r1-2, r1-3], at: 20s, position: 95%}
