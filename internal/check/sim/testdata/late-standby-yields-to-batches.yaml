# The active source is 1.05 s late, and main comes back. Main's batches have no
# timestamps, so its groups are whole sooner after their birth than a period.
mesh:
  links:
    - {between: [r1, r0], cost: 5}
    - {between: [r2, r1], rtt: 16ms}
    - {between: [r3, r2], rtt: 2ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r0], skew: 195ms, guessed: true, unstamped: true, batch: 5, jitter: 10ms}
      - {name: spare, at: [r0], cost: 2, skew: 231ms, guessed: true, jitter: 35ms}
viewers:
  - {at: [r2], join: 2.266s}
  - {at: [r0], join: 14.828s, budget: 10s}
faults:
  - {do: drop, sources: {name: main}, at: 13.911s, for: 3.789s}
  - {do: drop, sources: {name: main}, at: 22.419s, for: 1.43s}
  - {do: drop, sources: {name: main}, at: 28.129s, for: 1.652s}
  - {do: drop, sources: {name: main}, at: 31.561s, for: 4.193s}
  - {do: lag, sources: {name: spare}, at: 13.911s, then: jump, by: 1.048s}
