# Two sources restart together. When one is late long afterwards, unseen by its ingress, that is no second count.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main renumbered main unavailable skip spare}
faults:
  - {do: renumber, sources: {name: main}, at: 15.5s}
  - {do: renumber, sources: {name: spare}, at: 15.5s}
  - {do: stall, sources: {name: spare}, at: 30s, for: 25s}
  - {do: lag, sources: {name: spare}, at: 30s, by: 3s}
  - {do: drop, sources: {name: spare}, at: 54s, for: 500ms}
  - {do: kill, sources: {name: main}, at: 1m5s}
