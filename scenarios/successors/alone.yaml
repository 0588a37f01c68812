about: >
  Sites of one relay. A crowd parks at the next relay of its list, which raises no alarm.
duration: 36s
metrics: [hitless_spare_sessions]
mesh:
  relays: [a, b, near, far]
  links:
    - {between: [a, near], rtt: 80ms}
    - {between: [a, far], rtt: 80ms}
    - {between: [b, near], rtt: 80ms}
    - {between: [b, far], rtt: 80ms}
channels:
  - {name: tv, count: 4, stagger: true, sources: [{at: [a]}, {at: [b], cost: 100}]}
viewers:
  - {count: 600, at: [near], fallback: [far], quic: 20%, join: 3s..9s}
faults:
  - {name: pause, do: pause, relays: [near], at: 26s, position: 95%}
