# The source counts from 0 for a moment, and then goes back to its numbers, late.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 14ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], cost: 2, guessed: true, jitter: 10ms}
viewers:
  - {at: [r0], join: 1.373s}
faults:
  - {do: renumber, sources: {name: main}, at: 12.967s, for: 1.115s}
  - {do: lag, sources: {name: main}, at: 14.931s, then: jump, by: 2.492s}
