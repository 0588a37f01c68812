# The route that takes over lacks the group, which another has whole. Viewers have waited too long to give it time to answer.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], cost: 100, rtt: 2ms}
    - {between: [r3, r0], rtt: 10ms}
    - {between: [r4, r2], rtt: 8ms}
    - {between: [r5, r1], rtt: 2ms}
    - {between: [r7, r2], cost: 5, rtt: 4ms}
    - {between: [r7, r5]}
    - {between: [r4, r5], rtt: 4ms}
    - {between: [r3, r2], rtt: 4ms}
channels:
  - path: news/one
    frames: 2
    sources:
      - {name: main, at: [r5]}
      - {name: spare, at: [r5]}
viewers:
  - {at: [r2], join: 7.416s}
faults:
  - {do: pause, relays: [r4], at: 7.683s, for: 3.193s}
  - {do: truncate, sources: {name: spare}, at: 8.942s}
  - {do: slow, links: [[r7, r5]], at: 8.239s, for: 2.475s, rate: 1.024kbit}
  - {do: slow, links: [[r3, r2]], at: 8.353s, for: 10.564s, rate: 0.1024kbit}
