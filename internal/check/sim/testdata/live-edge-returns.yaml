# The last source was late for good. Once another is on time, the late one's groups are stale again.
mesh:
  links:
    - {between: [edge, mid], cost: 2, rtt: 6ms}
    - {between: [mid, a], cost: 7, rtt: 6ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [a], cost: 2, guessed: true}
      - {name: spare, at: [edge], cost: 2, skew: 218ms, guessed: true, batch: 5}
viewers:
  - {at: [edge], join: 466ms}
faults:
  - {do: lag, sources: {name: main}, at: 13.052s, by: 4.255s}
  - {do: exit, sources: {name: spare}, at: 19.146s, for: 24.781s}
