about: >
  A relay pauses just after one of its viewers' successors has restarted, before they have parked again.
duration: 34s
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
  - {name: successor restarts, do: kill, relays: [r1-3], at: 20s, for: 500ms}
  - {name: pause, do: pause, relays: [r1-2], at: 22s, position: 95%}
