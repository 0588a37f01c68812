about: >
  Both gateways fall silent, so every successor is cut off too, and nobody is left to raise the alarm.
duration: 50s
metrics: [hitless_spare_sessions]
mesh:
  machine: {files: 200}
  regions: {count: 2, relays: 4, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
channels:
  - {name: tv, count: 4, stagger: true, sources: [{at: [r0-2]}, {at: [r0-3], cost: 100}]}
viewers:
  - {count: 300, at: [r1], quic: 20%, fallback: [r0], join: 3s..9s}
faults:
  - {name: both pause, do: pause, relays: [r1-0, r1-1], at: 20s, position: 95%, for: 15s}
