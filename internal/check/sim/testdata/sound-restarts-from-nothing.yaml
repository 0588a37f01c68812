# With a group for each frame, a new count is a few groups in before the edge hears of it.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    group: 40ms
    frames: 1
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main renumbered main renumbered main}
faults:
  - {do: renumber, sources: {name: main}, at: 2s}
  - {do: renumber, sources: {name: main}, at: 24s, offset: -1000595}
