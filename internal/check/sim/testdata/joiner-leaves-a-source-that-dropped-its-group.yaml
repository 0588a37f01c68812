# The active source goes on to its next group without finishing one that the standby has.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 10ms}
    - {between: [r3, r2], rtt: 12ms}
    - {between: [r4, r0], free: true, rtt: 4ms}
    - {between: [r6, r1], free: true, rtt: 12ms}
    - {between: [r1, r3], rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r6], join: 50ms}
  - {at: [r1], join: 32.786s}
faults:
  - {do: exit, sources: {name: spare}, at: 20.038s, for: 11.482s}
  - {do: truncate, sources: {name: spare}, at: 32.19s}
