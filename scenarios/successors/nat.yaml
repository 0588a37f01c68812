about: >
  Viewers are behind a NAT that forgets a flow sooner than a spare speaks.
duration: 70s
metrics: [hitless_spare_sessions]
mesh:
  machine: {files: 200}
  regions: {count: 2, relays: 4, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
channels:
  - {name: tv, count: 4, stagger: true, sources: [{at: [r0-2]}, {at: [r0-3], cost: 100}]}
viewers:
  - {count: 300, at: [r1], quic: 20%, nat: 20s, join: 3s..9s}
faults:
  - {name: pause, do: pause, relays: [r1-3], at: 28s, position: 95%}
  - {name: crash, do: kill, relays: [r1-2], at: 54s, position: 95%}
