# Groups with their usual frames in twice the time are falling behind, and are not served stale.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [a], guessed: true, unstamped: true}
viewers:
  - {at: [edge], join: 1s, expect: main unavailable skip main}
faults:
  - {do: slow, sources: {name: main}, at: 12.8s, for: 18s}
