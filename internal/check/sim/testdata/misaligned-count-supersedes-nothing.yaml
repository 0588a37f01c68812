# A count from 0 that is no use to these viewers must not make the edge forget the one that dates their groups.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 8ms}
    - {between: [r2, r1]}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], guessed: true}
viewers:
  - {at: [r0], join: 476ms}
faults:
  - {do: renumber, sources: {name: main}, at: 15.065s}
  - {do: renumber, sources: {name: main}, at: 13.903s, for: 352ms}
  - {do: lag, sources: {name: main}, at: 16.041s, by: 5.934s}
  - {do: renumber, sources: {name: main}, at: 16.468s, for: 3.476s, offset: 225000000}
