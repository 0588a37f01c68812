# Both sources have flapped, and the dearer is restored first. Viewers stay where they are.
mesh:
  links:
    - {between: [r1, r0], rtt: 22ms}
    - {between: [r2, r1], rtt: 24ms}
channels:
  - path: news/one
    group: 500ms
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r0], join: 4.992s}
faults:
  - {do: move, sources: {name: spare}, at: 3.001s, for: 1.431s, to: r1}
  - {do: move, sources: {name: main}, at: 4.406s, for: 7.464s, to: r0}
  - {do: move, sources: {name: main}, at: 4.382s, for: 76ms, to: r1}
  - {do: renumber, sources: {name: spare}, at: 5.476s, for: 545ms}
