# A whole group of the old count is still cached. It is no sign that the route is supplying the new one.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r0], guessed: true, batch: 10}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r0], join: 6.652s, budget: 10s}
faults:
  - {do: renumber, sources: {name: spare}, at: 11.604s}
  - {do: renumber, sources: {name: main}, at: 31.926s, for: 25.616s}
