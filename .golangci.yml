version: "2"

run:
  tests: true
  timeout: 10m
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - asciicheck
    - bidichk
    - bodyclose
    - copyloopvar
    - dupl
    - durationcheck
    - errname
    - errorlint
    - fatcontext
    - forbidigo
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - gosec
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - predeclared
    - reassign
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    errcheck:
      check-type-assertions: true
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^(testing\.\w+|\w+\.fixture)\.Logf?$
          msg: a marked test takes this output for a failure; use knownissue.Logf
    gocognit:
      min-complexity: 40
    gosec:
      excludes:
        - G104 # errcheck covers unchecked errors.
        - G115 # Codecs and slab indexes narrow integers deliberately.
        - G204 # Running configured commands is a feature: fence agents and `run`.
        - G304 # Every path comes from the operator.
        - G404 # Simulation and placement need seeded generators.
        - G602 # It cannot follow length checks across functions.
        - G702 # As G204.
        - G703 # As G304.
      config:
        G301: "0755"
        G302: "0666"
        G306: "0644"
    misspell:
      locale: US
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      # The arena keeps records outside the Go heap, which needs package unsafe.
      - path: internal/engine/arena/
        linters: [gosec, govet]
        text: "G103|unsafeptr"
      # Only these packages have marked tests whose output differs between runs.
      - path-except: ^(test|test/independent|internal/lockfs|internal/command/lockrun|pathlock)/[^/]+$
        linters: [forbidigo]
      # Tests write executable scripts.
      - path: _test\.go
        linters: [gosec]
        text: "G302|G306"

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [github.com/lofthouse-pictures/loftlock]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
