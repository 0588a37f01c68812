# A report that waited through the edge's own pause does not make the standby late.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r0], rtt: 4ms}
    - {between: [r3, r1], rtt: 6ms}
    - {between: [r4, r1], cost: 5, rtt: 4ms}
    - {between: [r5, r2], rtt: 4ms}
    - {between: [r6, r4], free: true, rtt: 4ms}
    - {between: [r7, r2], rtt: 8ms}
    - {between: [r7, r1], rtt: 10ms}
    - {between: [r1, r5], rtt: 6ms}
    - {between: [r7, r4], cost: 5, rtt: 10ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r5], skew: 328ms, guessed: true, unstamped: true, jitter: 35ms}
      - {name: spare, at: [r7], guessed: true}
viewers:
  - {at: [r0], join: 633ms}
faults:
  - {do: slow, sources: {name: main}, at: 12.027s, for: 5.243s}
  - {do: starve, relays: [r5], at: 12.027s, for: 824ms, speed: 13%}
  - {do: starve, relays: [r0], at: 12.18s, for: 3.896s, speed: 13%}
