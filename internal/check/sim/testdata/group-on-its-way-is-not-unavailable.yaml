# Both sources lose the same groups. Six seconds after the last delivery the next is
# 40 ms away, which is no time to tell viewers to give up.
mesh:
  links:
    - {between: [edge, t, a], rtt: 40ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [a], cost: 1, skew: 100ms, guessed: true}
viewers:
  - {at: [edge], join: 3s, expect: main skip main}
faults:
  - {do: kill, sources: {name: main}, at: 10.5s, for: 1.6s}
  - {do: kill, sources: {name: spare}, at: 10.5s, for: 1.7s}
