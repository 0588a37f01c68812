# The best-ranked source counts differently and finishes no group. The other is not
# misaligned for that.
mesh:
  links:
    - {between: [r2, r0], cost: 2, rtt: 8ms}
    - {between: [r4, r0], cost: 100, rtt: 14ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r4], skew: 30ms, guessed: true, unstamped: true, jitter: 10ms}
      - {name: spare, at: [r2], cost: 2, skew: 445ms, guessed: true, jitter: 10ms}
viewers:
  - {at: [r0], join: 22.876s, budget: 3.5s}
faults:
  - {do: renumber, sources: {name: spare}, at: 21.209s}
  - {do: slow, sources: {name: spare}, at: 21.209s, for: 2.146s, then: jump}
