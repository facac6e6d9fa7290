package strict

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type document struct {
	Roles    []string   `json:"roles"`
	Children []document `json:"children"`
}

func TestDecodeAcceptsTheSameFieldInDifferentObjects(t *testing.T) {
	var decoded document
	require.NoError(t,
		DecodeJSON([]byte("\uFEFF"+`{"roles": ["roles", "roles"], "children": [{"roles": ["a"]}, {"roles": null}]}`+"\r\n"),
			&decoded))
	require.Equal(t,
		document{Roles: []string{"roles", "roles"}, Children: []document{{Roles: []string{"a"}}, {}}}, decoded)
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"{\"roles\": [],\n\"roles\": [\"customs\"]}":          `duplicate field "roles"`,
		"{\"children\": [{\"roles\": [],\n\n\"Roleſ\": []}]}": `unknown field "children[0].Roleſ"`,
		"{\n\"roles\": [],\n}":                                "line 3: invalid character '}'",
		"{\n\"roles\": 1\n}":                                  "line 2: json: cannot unmarshal number",
		`{"role": []}`:                                        `unknown field "role"`,
		"{}}":                                                 "line 1: invalid character '}' after top-level value",
		" ":                                                   "unexpected end of JSON input",
	} {
		require.ErrorContains(t, DecodeJSON([]byte(text), &document{}), expected)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"roles": ["a"], "children": [{"roles": [], "roles": []}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var strict, lenient document
		if json.Unmarshal(data, &lenient) == nil && DecodeJSON(data, &strict) == nil {
			require.Equal(t, lenient, strict)
		}
	})
}

func TestRequestDocumentHasALimitedValueCount(t *testing.T) {
	decode := func(child string, childCount int) error {
		return DecodeRequestJSON([]byte(`{"children":[{}`+strings.Repeat(","+child, childCount-1)+"]}"), &document{})
	}
	require.NoError(t, decode("{}", maxRequestValueCount))
	for _, child := range []string{"{}", "null", "0"} {
		require.ErrorContains(t, decode(child, maxRequestValueCount+1), "50001 values, limit 50000")
	}
}
