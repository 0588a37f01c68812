# A viewer joins on a source that has restarted from 0. A stalled source with the old count no longer
# tells the time, and when it comes back its groups must not pass for the next of the new count.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 8ms}
    - {between: [r3, r1], cost: 2, rtt: 8ms}
    - {between: [r4, r2], rtt: 4ms}
    - {between: [r5, r1], free: true, rtt: 10ms}
    - {between: [r6, r3], free: true, rtt: 4ms}
    - {between: [r7, r1]}
    - {between: [r5, r7], cost: 100, rtt: 4ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r1], cost: 1, guessed: true, jitter: 10ms}
      - {name: spare, at: [r0], cost: 2, skew: 74ms, guessed: true}
      - {name: third, at: [r3], guessed: true, batch: 10, jitter: 10ms}
viewers:
  - {at: [r6], join: 1.886s}
  - {at: [r5], join: 21.85s, budget: 10s}
faults:
  - {do: drop, sources: {name: main}, at: 12.722s, for: 1.099s}
  - {do: renumber, sources: {name: main}, at: 12.741s}
  - {do: lag, sources: {name: third}, at: 17.881s, then: jump, by: 8.833s}
