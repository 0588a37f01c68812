# The channel starts again after its end. Its first group must not wait for the one before.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, budget: 2.6s, expect: main ended skip main unavailable}
faults:
  - {do: exit, sources: {name: main}, at: 10.1s, for: 10.2s}
  - {do: kill, sources: {name: main}, at: 24.1s}
