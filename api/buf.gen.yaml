version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-go-grpc]
    out: .
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal_unsafe+size]
  - local: [go, tool, protoc-gen-grpc-gateway]
    out: .
    opt: [paths=source_relative, grpc_api_configuration=nerova/v1/routes.yaml]
  - local: [go, tool, protoc-gen-openapiv2]
    out: nerova/v1
    strategy: all
    opt:
      - grpc_api_configuration=nerova/v1/routes.yaml
      - openapi_configuration=nerova/v1/responses.yaml
      - allow_merge=true
      - merge_file_name=ledger
      - json_names_for_fields=false
      - openapi_naming_strategy=simple
      - disable_default_errors=true
  - local: [go, run, ./tools/python]
    out: ../python/src/nerova
    strategy: all
