# The slow count finishes a group at last, too old to give. The joiner stays with the other.
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r2, r0], cost: 5, rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r1], join: 15.034s, leave: 44.962s, budget: 3.5s}
faults:
  - {do: slow, sources: {name: spare}, at: 12.298s, for: 16.158s}
  - {do: renumber, sources: {name: spare}, at: 12.765s}
