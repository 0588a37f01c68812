# The standby has no timestamps and sends in batches, so its groups seem to begin late. The source that is taken back must not be late by that.
mesh:
  links:
    - {between: [r1, r0]}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r4, r2], rtt: 8ms}
    - {between: [r5, r4], rtt: 6ms}
    - {between: [r6, r5], rtt: 8ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r6], guessed: true, unstamped: true, batch: 10}
      - {name: spare, at: [r1], skew: 336ms, url: true}
viewers:
  - {at: [r0], join: 1.563s}
faults:
  - {do: drop, sources: {name: spare}, at: 11.616s, for: 2.052s}
