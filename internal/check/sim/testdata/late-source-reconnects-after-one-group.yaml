# Its timestamps start anew, and its numbers have yet to show a period. The group that it sends again is still old.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r2], rtt: 12ms}
    - {between: [r4, r0], rtt: 4ms}
    - {between: [r5, r3], cost: 100}
    - {between: [r3, r0], rtt: 2ms}
    - {between: [r5, r0], cost: 2, rtt: 10ms}
    - {between: [r5, r4], rtt: 4ms}
    - {between: [r1, r5], free: true, rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r4], guessed: true, jitter: 10ms}
viewers:
  - {at: [r4], join: 1.463s}
faults:
  - {do: drop, sources: {name: main}, at: 3.999s, for: 2.588s}
  - {do: slow, sources: {name: main}, at: 1.982s, for: 5.986s}
