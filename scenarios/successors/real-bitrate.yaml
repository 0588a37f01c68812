about: >
  The same at 3 Mbit/s, where a first copy has to start slowly on a connection that was idle.
duration: 60s
metrics: [hitless_spare_sessions]
mesh:
  machine: {cores: 8, files: 100}
  regions: {count: 2, relays: 4, inside: {rtt: 2ms}, between: {rtt: 80ms}}
  public: true
channels:
  - {name: tv, count: 4, stagger: true, bitrate: 3Mbit, sources: [{at: [r0-2]}, {at: [r0-3], cost: 100}]}
viewers:
  - {count: 120, at: [r1], quic: 20%, join: 3s..9s}
faults:
  - {name: crash, do: kill, relays: [r1-3], at: 20s, position: 95%, for: 5s}
  - {name: pause, do: pause, relays: [r1-2], at: 50s, position: 95%}
