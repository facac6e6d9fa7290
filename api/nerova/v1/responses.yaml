# The error response of every REST route, for the OpenAPI file.
openapiOptions:
  file:
    - file: nerova/v1/ledger.proto
      option:
        responses:
          default:
            description: A refusal or a failed read.
            schema: { jsonSchema: { ref: .nerova.v1.Error } }
