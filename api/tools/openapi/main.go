// Command openapi replaces the output of protoc-gen-openapiv2 with an OpenAPI 3 file that describes the JSON
// form of package apijson and the bearer token.
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/getkin/kin-openapi/openapi2"
	"github.com/getkin/kin-openapi/openapi2conv"
	"github.com/getkin/kin-openapi/openapi3"

	"github.com/nerova-freight/ledger/internal/api/apijson"
)

type object = map[string]any

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: openapi INPUT OUTPUT")
		os.Exit(2)
	}
	if err := convertFile(os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "openapi:", err)
		os.Exit(1)
	}
}

func convertFile(inputPath, outputPath string) error {
	data, err := os.ReadFile(inputPath)
	if err != nil {
		return err
	}
	var document object
	if err := json.Unmarshal([]byte(strings.ReplaceAll(string(data), "=**}", "}")), &document); err != nil {
		return err
	}
	rewriteSchemas(document)
	document["info"] = object{"title": "Nerova ledger API", "version": "1"}
	document["security"] = []object{{"token": []string{}}}
	rewriteResponses(document)
	converted, err := convertToVersion3(document)
	if err != nil {
		return err
	}
	if data, err = json.MarshalIndent(converted, "", "  "); err != nil {
		return err
	}
	if err := os.WriteFile(outputPath, append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Remove(inputPath)
}

func convertToVersion3(document object) (*openapi3.T, error) {
	data, err := json.Marshal(document)
	if err != nil {
		return nil, err
	}
	var version2 openapi2.T
	if err := json.Unmarshal(data, &version2); err != nil {
		return nil, err
	}
	converted, err := openapi2conv.ToV3(&version2)
	if err != nil {
		return nil, err
	}
	converted.Components.SecuritySchemes = openapi3.SecuritySchemes{
		"token": {Value: &openapi3.SecurityScheme{Type: "http", Scheme: "bearer"}},
	}
	watchResponse := converted.Paths.Value("/v1/watch").Get.Responses.Value("200").Value
	watchResponse.Content = openapi3.Content{"application/x-ndjson": watchResponse.Content["application/json"]}
	converted.Paths.Value("/v1/import").Post.RequestBody.Value.Content = openapi3.NewContentWithSchema(
		openapi3.NewStringSchema().WithFormat("binary"), []string{"application/octet-stream"})
	return converted, nil
}

// rewriteSchemas turns 64-bit integers into numbers and document fields into any JSON value.
func rewriteSchemas(node any) {
	if elements, isList := node.([]any); isList {
		for _, element := range elements {
			rewriteSchemas(element)
		}
	}
	schema, _ := node.(object)
	if schema["format"] == "uint64" || schema["format"] == "int64" {
		schema["type"], schema["format"] = "integer", "int64"
	}
	properties, _ := schema["properties"].(object)
	for name, value := range properties {
		if property, _ := value.(object); property["format"] == "byte" && apijson.IsDocumentName(name) {
			delete(property, "type")
			delete(property, "format")
			property["x-nullable"] = true
			properties[name+apijson.EncodingSuffix] = object{
				"type":        "string",
				"enum":        []string{"json", "text", "base64"},
				"description": "Set to text or base64 if " + name + " is a string that stands for bytes.",
			}
		}
	}
	for _, child := range schema {
		rewriteSchemas(child)
	}
}

func rewriteResponses(document object) {
	newResponse := func(description, definition string) object {
		return object{"description": description, "schema": object{"$ref": "#/definitions/" + definition}}
	}
	for path, pathItem := range getObject(document, "paths") {
		operations, _ := pathItem.(object)
		for method := range operations {
			responses := getObject(getObject(operations, method), "responses")
			switch path {
			case "/v1/submit", "/v1/requests/{request_id}":
				responses["202"] = newResponse("The request is pending.", "SubmitResponse")
			case "/v1/watch":
				responses["200"] = newResponse("JSON Lines, one entry on each line.", "Entry")
			case "/v1/receipt":
				responses["200"] = object{"description": "The receipt document.", "schema": object{"type": "object"}}
			}
		}
	}
}

func getObject(parent object, name string) object {
	child, _ := parent[name].(object)
	return child
}
