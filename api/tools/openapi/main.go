// Command openapi rewrites the output of protoc-gen-openapiv2 in place, so that it describes the JSON
// form of package apijson, the bearer token and the error body.
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/nerova-freight/ledger/internal/api/apijson"
)

type object = map[string]any

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: openapi FILE")
		os.Exit(2)
	}
	if err := rewriteFile(os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "openapi:", err)
		os.Exit(1)
	}
}

func rewriteFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var document object
	if err := json.Unmarshal([]byte(strings.ReplaceAll(string(data), "=**}", "}")), &document); err != nil {
		return err
	}
	rewriteSchemas(document)
	document["info"] = object{"title": "Nerova ledger API", "version": "1"}
	document["schemes"] = []string{"https"}
	document["securityDefinitions"] = object{"token": object{
		"type": "apiKey", "in": "header", "name": "Authorization", "description": "Bearer TOKEN",
	}}
	document["security"] = []object{{"token": []string{}}}
	rewriteResponses(document)
	if data, err = json.MarshalIndent(document, "", "  "); err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o600)
}

// rewriteSchemas turns 64-bit integers into numbers and document fields into any JSON value.
func rewriteSchemas(node any) {
	if elements, isList := node.([]any); isList {
		for _, element := range elements {
			rewriteSchemas(element)
		}
	}
	schema, _ := node.(object)
	if schema["format"] == "uint64" {
		schema["type"], schema["format"] = "integer", "int64"
	}
	properties, _ := schema["properties"].(object)
	for name, value := range properties {
		if property, _ := value.(object); property["format"] == "byte" && apijson.IsDocumentName(name) {
			delete(property, "type")
			delete(property, "format")
			properties[name+apijson.EncodingSuffix] = object{
				"type": "string", "enum": []string{"json", "text", "base64"},
				"description": "Set to text or base64 if " + name + " is a string that stands for bytes that are not JSON.",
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
			responses["default"] = newResponse("A refusal or a failed read.", "Error")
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
