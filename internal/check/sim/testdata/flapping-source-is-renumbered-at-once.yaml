# A source that is damped for its reconnects is still there to be seen, so its old count is known to be gone.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main renumbered main unavailable}
faults:
  - {do: drop, sources: {name: main}, at: 6.5s, for: 300ms}
  - {do: drop, sources: {name: main}, at: 8.5s, for: 300ms}
  - {do: renumber, sources: {name: main}, at: 14.5s}
  - {do: kill, sources: {name: main}, at: 19s}
