// Command clipslices limits the capacity of the byte slices that the generated decoders in the current
// directory return. They alias one buffer, so an append to one would otherwise overwrite the next field.
package main

import (
	"bytes"
	"log"
	"os"
	"path/filepath"
)

func main() {
	paths, _ := filepath.Glob("*_vtproto.pb.go") // The pattern is valid.
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			log.Fatal(err)
		}
		source = bytes.ReplaceAll(source, []byte("dAtA[iNdEx:postIndex]"), []byte("dAtA[iNdEx:postIndex:postIndex]"))
		if err := os.WriteFile(path, source, 0o600); err != nil {
			log.Fatal(err)
		}
	}
}
