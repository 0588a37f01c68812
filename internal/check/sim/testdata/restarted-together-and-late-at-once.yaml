# The standby is 3 s late from the first frame of its new count, and is not taken for live when the other dies.
duration: 1m17s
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
  - {do: renumber, sources: {name: main}, at: 10.5s}
  - {do: renumber, sources: {name: spare}, at: 10.5s}
  - {do: lag, sources: {name: spare}, at: 10.5s, by: 3s}
  - {do: kill, sources: {name: main}, at: 30s}
