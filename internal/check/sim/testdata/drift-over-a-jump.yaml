# The drift allowed over a jump of 18 groups counts against a late source too.
mesh:
  links:
    - {between: [r2, r1], cost: 5, jitter: 10ms}
    - {between: [r3, r0], rtt: 8ms, jitter: 10ms}
    - {between: [r5, r2], jitter: 10ms}
    - {between: [r2, r3], rtt: 10ms, jitter: 10ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r2], guessed: true, unstamped: true, batch: 5, jitter: 10ms}
viewers:
  - {at: [r5], join: 9.58s, budget: 3.5s}
faults:
  - {do: stall, sources: {name: main}, at: 12.15s, for: 7.899s, then: jump}
  - {do: stall, sources: {name: main}, at: 20.127s, for: 7.404s}
