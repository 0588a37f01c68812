about: >
  A gateway with 520 viewers of 20 channels pauses, and another crashes. Their neighbours carry nothing, and the sources are 80 ms away.
duration: 26s
mesh:
  regions: {count: 3, relays: 3, inside: {rtt: 2ms}, between: {rtt: 80ms}}
channels:
  - {name: tv, count: 20, sources: [{at: [r0-0]}, {at: [r0-1], cost: 100}]}
viewers:
  - {count: 520, at: [r1-0], fallback: [r1], spare: false, quic: 50%, join: 1s..5s}
  - {count: 520, at: [r2-0], fallback: [r2], spare: false, quic: 100%, join: 1s..5s}
faults:
  - {name: pause, do: pause, relays: [r1-0], at: 14s, position: 50%}
  - {name: crash, do: kill, relays: [r2-0], at: 18s, position: 95%}
