# An edge that is short of CPU says that its channel is gone in the usual time, not in its own running time.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main unavailable}
faults:
  - {do: starve, relays: [edge], at: 10s, for: 30s, speed: 13%}
  - {do: stall, sources: {name: main}, at: 12.5s}
