about: >
  Viewers are told to park on QUIC, but their network drops UDP.
duration: 60s
metrics: [hitless_spare_sessions]
mesh:
  machine: {files: 200}
  regions: {count: 2, relays: 4, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
channels:
  - {name: tv, count: 4, stagger: true, sources: [{at: [r0-2]}, {at: [r0-3], cost: 100}]}
viewers:
  - {count: 240, at: [r1], no_udp: true, join: 3s..9s}
faults:
  - {name: crash, do: kill, relays: [r1-3], at: 20s, position: 95%, for: 5s}
  - {name: pause, do: pause, relays: [r1-2], at: 50s, position: 95%}
