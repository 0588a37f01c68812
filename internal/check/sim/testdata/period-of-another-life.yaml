# A new ingress learns the length of groups from a backlog without timestamps. The
# earlier life's count must not be carried forward by that figure.
mesh:
  links:
    - {between: [edge, t, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true, unstamped: true}
viewers:
  - {at: [edge], join: 1s, budget: 3s, expect: main unavailable skip main}
faults:
  - {do: lag, sources: {name: main}, at: 12.3s, for: 9.85s, by: 9.85s}
  - {do: kill, relays: [a], at: 14s, for: 2s}
